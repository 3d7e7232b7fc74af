"""Runs the TypeScript client's own tests on the shared servers."""

import os
import signal
import subprocess
import unittest

from servers import (
    CLIENTS_DIRECTORY,
    create_schema,
    create_temporary_directory,
    get_cluster,
    wait_until,
)
from test_records import KEY_COUNT, TopicTestCase, create_pairs, sort_by_key

PACKAGE_DIRECTORY = CLIENTS_DIRECTORY / "typescript"


class TypeScriptTest(unittest.TestCase):
    def test_client_passes_its_tests(self) -> None:
        cluster = get_cluster()
        servers = {"RANGELOG_URLS": ",".join(cluster.urls), "POSTGRES_URL": create_schema()}
        result = subprocess.run(
            ["node", "--test", "dist/tests/client.test.js"],
            cwd=PACKAGE_DIRECTORY,
            env={**os.environ, **cluster.security_variables, **servers},
            stdout=subprocess.PIPE,
            text=True,
            timeout=300,
        )
        self.assertEqual(result.returncode, 0, result.stdout)

    def test_package_installs_outside_the_checkout(self) -> None:
        directory = create_temporary_directory()
        pack = ["npm", "--silent", "--ignore-scripts", "pack", str(PACKAGE_DIRECTORY)]
        archive_name = subprocess.check_output(pack, cwd=directory, text=True).strip()

        self.assert_installs(str(directory / archive_name))

    def test_package_installs_from_a_git_url(self) -> None:
        repository = create_temporary_directory()
        git = ["git", "-C", str(repository), "-c", "user.name=test", "-c", "user.email=test@test"]
        subprocess.run(
            [*git, "clone", "-q", "--bare", str(CLIENTS_DIRECTORY.parent), "."], check=True
        )
        create_commit = [*git, "commit-tree", "-m", "client", "HEAD:clients/typescript"]
        commit = subprocess.check_output(create_commit, text=True).strip()
        subprocess.run([*git, "tag", "-f", "npm", commit], check=True)

        self.assert_installs(f"git+{repository.as_uri()}#npm")

    def assert_installs(self, package: str) -> None:
        directory = create_temporary_directory()
        (directory / "package.json").write_text("{}")
        install = ["npm", "--silent", "--no-audit", "--prefer-offline", "install", package]
        subprocess.run(install, cwd=directory, check=True)

        script = "import('rangelog').then(({Client}) => console.log(Client.name))"
        self.assertEqual(
            subprocess.check_output(["node", "-e", script], cwd=directory), b"Client\n"
        )


class TypeScriptProducerTest(TopicTestCase):
    def test_killed_broker_loses_repeats_and_reorders_no_record(self) -> None:
        arguments = [",".join(self.cluster.urls), self.topic, str(KEY_COUNT)]
        producer = subprocess.Popen(
            ["node", "dist/tests/produce-until-eof.js", *arguments],
            cwd=PACKAGE_DIRECTORY,
            env={**os.environ, **self.cluster.security_variables},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        self.addCleanup(producer.kill)
        self.wait_for_new_record()

        self.cluster.stop_broker(1, signal.SIGKILL)
        try:
            self.wait_for_new_record()
        finally:
            self.cluster.start_brokers()
        output, _ = producer.communicate(timeout=120)

        self.assertEqual(producer.returncode, 0)
        expected = create_pairs(0, int(output))
        self.assertTrue(sort_by_key(self.read_records()) == sort_by_key(expected))

    def wait_for_new_record(self) -> None:
        consumer = self.client.create_consumer(self.topic, start="latest")
        wait_until("a new record is stored", lambda: consumer.poll().records)
