"""Renders the Helm chart, and runs its brokers from the container image."""

import json
import os
import signal
import ssl
import subprocess
import tempfile
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

import yaml
from commands import PROJECT_DIRECTORY, RANGELOG, TIMEOUT_SECONDS, run_command
from pods import Network, Pod

CHART = PROJECT_DIRECTORY / "packaging/helm/rangelog"
KUBERNETES_VERSION = "--kube-version=1.35.0"
SECURE_VALUES = "--set=security.tlsSecret=tls,security.tokensSecret=tokens"
BROKER_DOMAIN = "parcels-brokers.freight.svc.cluster.local"
KEY_COUNT = 50
CERTIFICATE_REQUEST = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"


def render_stateful_set(*options):
    command = ["helm", "template", "parcels", CHART, "--namespace=freight", KUBERNETES_VERSION]
    documents = yaml.safe_load_all(run_command(*command, *options))
    return next(document for document in documents if document["kind"] == "StatefulSet")


def render_container(*options):
    return render_stateful_set(*options)["spec"]["template"]["spec"]["containers"][0]


class ChartTest(unittest.TestCase):
    def test_passes_lint(self):
        run_command("helm", "lint", "--strict", CHART, KUBERNETES_VERSION, SECURE_VALUES)

    def test_uses_image_of_this_release(self):
        expected_image = run_command(RANGELOG, "--version").replace(" ", ":")
        self.assertEqual(expected_image, render_container(SECURE_VALUES)["image"])

    def test_leaves_replacements_to_evictions(self):
        strategy = render_stateful_set(SECURE_VALUES)["spec"].get("updateStrategy", {})
        self.assertEqual("OnDelete", strategy.get("type"))

    def test_names_the_machine_if_brokers_share_nodes(self):
        default_pod = render_stateful_set(SECURE_VALUES)["spec"]["template"]["spec"]
        self.assertIn("podAntiAffinity", default_pod["affinity"])
        stateful_set = render_stateful_set(SECURE_VALUES, "--set=shareNodes=true")
        pod = stateful_set["spec"]["template"]["spec"]
        self.assertNotIn("affinity", pod)
        self.assertIn("--machine-id=$(NODE_NAME)", pod["containers"][0]["args"])
        self.assertIn(
            {"name": "NODE_NAME", "valueFrom": {"fieldRef": {"fieldPath": "spec.nodeName"}}},
            pod["containers"][0]["env"],
        )

    def test_refuses_unsafe_or_unknown_values(self):
        for options, message in [
            ([], "set security.tlsSecret"),
            ([SECURE_VALUES, "--set=security.insecure=true"], "cannot be combined"),
            ([SECURE_VALUES, "--set=brokers=2"], "minimum"),
            ([SECURE_VALUES, "--set=replicas=5"], "'replicas' not allowed"),
        ]:
            with self.subTest(options), self.assertRaisesRegex(AssertionError, message):
                render_stateful_set(*options)

    def test_passes_properties_unchanged(self):
        properties = {"storage.tailCacheBytes": 134217728, "warm-up": '1s" # text'}
        container = render_container(
            "--set=security.insecure=true", f"--set-json=properties={json.dumps(properties)}"
        )
        self.assertEqual(
            ["--insecure", "--set=storage.tailCacheBytes=134217728", '--warm-up=1s" # text'],
            container["args"][-3:],
        )


@unittest.skipUnless(os.geteuid() == 0, "the image's store and the pods' namespaces need root")
class ContainerClusterTest(unittest.TestCase):
    def setUp(self):
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.token = self.create_secrets()
        self.pods = []

    def prepare_pods(self, *options):
        image = self.build_image()
        stateful_set = render_stateful_set(SECURE_VALUES, "--set=properties.warm-up=0s", *options)
        self.network = Network(self.directory)
        self.addCleanup(self.network.delete_network)
        self.pods = [
            Pod(
                stateful_set, i, f"parcels-{i}.{BROKER_DOMAIN}", image, self.network, self.directory
            )
            for i in range(3)
        ]

    def tearDown(self):
        for pod in self.pods:
            if pod.process:
                print(f"Log of {pod.host}:\n{pod.log_file.read_text()[-6000:]}")
                if pod.process.poll() is None:
                    pod.stop_container(signal.SIGKILL)

    def test_keeps_records_through_replaced_pods_and_killed_containers(self):
        self.prepare_pods()
        for pod in self.pods:
            pod.create_pod()
        for pod in self.pods:
            pod.wait_for_probe("startupProbe")
        self.run_client("cluster", "init")
        self.run_client("topic", "create", "parcels", "--ranges=12")
        status = json.loads(self.run_client("cluster", "status", "--json"))
        self.assertEqual(["zone-0", "zone-1", "zone-2"], [row["rack"] for row in status["brokers"]])

        is_finished = threading.Event()
        with ThreadPoolExecutor() as executor:
            sent_count = executor.submit(self.produce_records, self.start_producer(), is_finished)
            try:
                self.restart_brokers()
            finally:
                is_finished.set()

        output = self.run_client("consume", "parcels", "--from=earliest", "--until-end")
        records = [json.loads(line) for line in output.splitlines()]
        records.sort(key=lambda record: int(record["key"]))
        self.assertGreater(sent_count.result(), KEY_COUNT)
        self.assertEqual(
            sorted(range(sent_count.result()), key=lambda number: number % KEY_COUNT),
            [int(record["value"]) for record in records],
        )

    def test_each_pod_serves_its_own_certificate_and_sees_no_other_key(self):
        tls, certificates = self.directory / "secrets/tls", self.directory / "secrets/certificates"
        certificates.mkdir()
        for index in range(3):
            options = f"-subj /CN=broker-{index} -keyout {index}.key -out {index}.crt"
            options += f" -CA {tls}/ca.crt -CAkey {tls}/ca.key -addext basicConstraints=CA:FALSE"
            options += f" -addext subjectAltName=DNS:parcels-{index}.{BROKER_DOMAIN}"
            run_command(*CERTIFICATE_REQUEST.split(), *options.split(), cwd=certificates)
            (certificates / f"{index}.key").chmod(0o644)
        for name in ("tls.crt", "tls.key", "ca.key"):
            (tls / name).unlink()
        self.prepare_pods("--set=security.podCertificatesSecret=certificates")
        for pod in self.pods:
            pod.create_pod()
        for pod in self.pods:
            pod.wait_for_probe("startupProbe")

        self.run_client("cluster", "init")

        for index, pod in enumerate(self.pods):
            pod.wait_for_probe("readinessProbe")
            self.assertEqual(
                (certificates / f"{index}.crt").read_text(),
                ssl.get_server_certificate((pod.address, 8400)),
            )
            listing = "cd /etc/rangelog && echo pod/* tls/*"
            self.assertEqual(
                "pod/tls.crt pod/tls.key tls/ca.crt",
                run_command(*pod.build_command("bash", "-c", listing)),
            )

    def restart_brokers(self):
        for pod in self.pods:
            pod.wait_for_probe("readinessProbe")
        for pod in reversed(self.pods):
            self.assertEqual(128 + signal.SIGTERM, pod.delete_pod())
            pod.create_pod()
            pod.wait_for_probe("readinessProbe")
        for pod in self.pods:
            pod.stop_container(signal.SIGKILL)
        for pod in self.pods:
            pod.start_container()
        for pod in self.pods:
            pod.wait_for_probe("readinessProbe")
            pod.wait_for_probe("livenessProbe")

    def start_producer(self):
        """Starts the first pod's client command in a namespace that outlives that pod."""
        command = self.build_client_command("produce", "parcels", f"--timeout={TIMEOUT_SECONDS}s")
        command[command.index(self.pods[0].namespace)] = self.network.create_namespace("client")[0]
        return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def produce_records(self, producer, is_finished):
        sent_count = 0
        while not is_finished.wait(0.002):
            record = {"key": str(sent_count % KEY_COUNT), "value": str(sent_count)}
            print(json.dumps(record), file=producer.stdin, flush=True)
            sent_count += 1
        summary = json.loads(producer.communicate(timeout=TIMEOUT_SECONDS)[0])
        self.assertEqual(0, summary["failed"])
        return sent_count

    def build_client_command(self, *arguments):
        return self.pods[0].build_command(
            "env", f"RANGELOG_TOKEN={self.token}", "rangelog", *arguments
        )

    def run_client(self, *arguments):
        return run_command(*self.build_client_command(*arguments))

    def build_image(self):
        storage_config = self.directory / "storage.conf"
        storage_config.write_text(
            f'[storage]\ndriver = "vfs"\ngraphroot = "{self.directory}/images"\n'
            f'runroot = "{self.directory}/run"\n'
        )
        environment = os.environ | {"CONTAINERS_STORAGE_CONF": str(storage_config)}
        name = run_command(PROJECT_DIRECTORY / "bin/build-image", env=environment)
        container = run_command("buildah", "from", "--pull-never", name, env=environment)
        description = json.loads(run_command("buildah", "inspect", container, env=environment))
        root = run_command("buildah", "mount", container, env=environment)
        return SimpleNamespace(root=root, config=description["OCIv1"]["config"])

    def create_secrets(self):
        """Follows docs/operate/containers.md, and returns a token with all rights."""
        tls, tokens = self.directory / "secrets/tls", self.directory / "secrets/tokens"
        tls.mkdir(parents=True)
        tokens.mkdir()
        for options in [
            "-subj /CN=authority -keyout ca.key -out ca.crt",
            "-subj /CN=broker -keyout tls.key -out tls.crt -CA ca.crt -CAkey ca.key"
            f" -addext subjectAltName=DNS:*.{BROKER_DOMAIN} -addext basicConstraints=CA:FALSE"
            " -addext extendedKeyUsage=serverAuth,clientAuth",
        ]:
            run_command(*CERTIFICATE_REQUEST.split(), *options.split(), cwd=tls)
        rights = ["--cluster-admin", "--admin=*", "--produce=*", "--consume=*"]
        token = run_command(
            RANGELOG, "token", "create", "ops", "--tokens-file=tokens", *rights, cwd=tokens
        )
        for file in [*tls.iterdir(), *tokens.iterdir()]:
            file.chmod(0o644)
        return token
