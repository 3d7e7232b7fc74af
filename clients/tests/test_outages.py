"""The same faults of real brokers, against a producer and a worker of each of the three clients."""

import json
import os
import signal
import subprocess
import sys
import threading
import unittest
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import IO, Any

from servers import (
    CLIENTS_DIRECTORY,
    LAUNCHER,
    SMALL_CLUSTER_OPTIONS,
    Cluster,
    create_temporary_directory,
    wait_until,
)

LANGUAGES = ("java", "python", "typescript")
KEY_COUNT = 20


def sort_by_key(numbers: Iterable[int]) -> list[int]:
    return sorted(numbers, key=lambda number: number % KEY_COUNT)


class Load:
    """One client's producer and worker, on a topic of their own. Record n has the value n."""

    def __init__(self, test: unittest.TestCase, cluster: Cluster, language: str) -> None:
        self.language = language
        self.topic = cluster.create_topic()
        self.sent_count = 0
        self._test = test
        self._cluster = cluster
        self._output_path = create_temporary_directory() / "output"
        self.producer = self._start_process("produce", subprocess.DEVNULL)
        with self._output_path.open("w") as output:
            self.worker = self._start_process("consume", output)

    def send_record(self) -> None:
        fields = {"key": str(self.sent_count % KEY_COUNT), "value": str(self.sent_count)}
        print(json.dumps(fields), file=self.producer.stdin, flush=True)
        self.sent_count += 1

    def read_deliveries(self) -> list[int]:
        complete_lines = self._output_path.read_text().split("\n")[:-1]
        return [int(json.loads(line)["value"]) for line in complete_lines]

    def wait_for_deliveries(self) -> None:
        """Waits for all records so far, and for one that is sent after this call."""
        expected = set(range(self.sent_count + 1))
        wait_until(
            f"the worker in {self.language} has {len(expected)} records",
            lambda: expected.issubset(self.read_deliveries()),
        )

    def _start_process(self, role: str, output: int | IO[Any]) -> subprocess.Popen[str]:
        arguments = [role, ",".join(self._cluster.urls), self.topic]
        bootstrap = (self._cluster.directory / "bootstrap").read_text().strip()
        java_options = ["--timeout=120s", *(["--group=workers"] if role == "consume" else [])]
        script = CLIENTS_DIRECTORY / "typescript/dist/tests/line-client.js"
        command = {
            "java": [str(LAUNCHER), role, self.topic, f"--bootstrap={bootstrap}", *java_options],
            "python": [sys.executable, str(CLIENTS_DIRECTORY / "tests/line_client.py"), *arguments],
            "typescript": ["node", str(script), *arguments],
        }[self.language]
        environment = {**os.environ, **self._cluster.security_variables}
        process = self._test.enterContext(
            subprocess.Popen(
                command, stdin=subprocess.PIPE, stdout=output, env=environment, text=True
            )
        )
        self._test.addCleanup(process.kill)
        return process


class OutageTest(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = Cluster(*SMALL_CLUSTER_OPTIONS)
        self.addCleanup(self.cluster.kill_brokers)
        self.loads = [Load(self, self.cluster, language) for language in LANGUAGES]

    def test_records_stay_exact_through_kills_pauses_and_a_lost_majority(self) -> None:
        stop_event = threading.Event()
        with ThreadPoolExecutor() as executor:
            production = executor.submit(self.send_records, stop_event)
            try:
                self.run_faults()
            finally:
                stop_event.set()
        production.result()

        for load in self.loads:
            with self.subTest(load.language):
                self.assert_exact(load)

    def run_faults(self) -> None:
        """Each broker has each fault, so each client loses the broker that it uses."""
        self.wait_for_deliveries()
        for broker_id in range(3):
            self.cluster.signal_broker(broker_id, signal.SIGSTOP)
            self.wait_for_deliveries()
            self.cluster.signal_broker(broker_id, signal.SIGCONT)
            self.wait_until_healthy()
            self.cluster.stop_broker(broker_id, signal.SIGKILL)
            self.wait_for_deliveries()
            self.cluster.start_brokers()
            self.wait_until_healthy()
        for broker_id in (1, 2):
            self.cluster.stop_broker(broker_id, signal.SIGKILL)
        self.cluster.start_brokers()
        self.wait_for_deliveries()

    def send_records(self, stop_event: threading.Event) -> None:
        while not stop_event.wait(0.02):
            for load in self.loads:
                load.send_record()

    def wait_for_deliveries(self) -> None:
        for load in self.loads:
            load.wait_for_deliveries()

    def wait_until_healthy(self) -> None:
        wait_until(
            "the cluster is healthy",
            lambda: self.cluster.send_request("GET", "/health")["health"] == "ok",
        )

    def assert_exact(self, load: Load) -> None:
        load.producer.communicate(timeout=180)
        self.assertEqual(load.producer.returncode, 0)
        expected = sort_by_key(range(load.sent_count))
        with self.cluster.create_client() as client:
            consumer = client.create_consumer(load.topic, stop_at_end=True)
            stored = [int(record.value) for batch in consumer for record in batch.records]
        self.assertTrue(sort_by_key(stored) == expected, "the topic differs from the sends")
        wait_until(
            "the worker has all records", lambda: len(set(load.read_deliveries())) >= len(expected)
        )
        first_deliveries = dict.fromkeys(load.read_deliveries())
        self.assertTrue(sort_by_key(first_deliveries) == expected, "the worker reordered a key")
        self.assertIsNone(load.worker.poll())
