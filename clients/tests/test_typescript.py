"""Runs the TypeScript client's own tests on the shared servers."""

import os
import subprocess
import unittest

from servers import CLIENTS_DIRECTORY, create_schema, create_temporary_directory, get_cluster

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
        (directory / "package.json").write_text("{}")
        npm = ["npm", "--silent", "--ignore-scripts", "--no-audit", "--prefer-offline"]
        archive = subprocess.check_output([*npm, "pack", str(PACKAGE_DIRECTORY)], cwd=directory)
        subprocess.run([*npm, "install", archive.decode().strip()], cwd=directory, check=True)

        script = "import('rangelog').then(({Client}) => console.log(Client.name))"
        self.assertEqual(
            subprocess.check_output(["node", "-e", script], cwd=directory), b"Client\n"
        )
