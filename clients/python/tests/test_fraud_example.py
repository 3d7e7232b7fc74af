"""Runs the example as separate processes, under faults. FAULT_ROUND_COUNT lengthens the run."""

import itertools
import json
import os
import random
import signal
import subprocess
import sys
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import httpx
from servers import PACKAGE_DIRECTORY, create_schema, execute_statement, get_cluster, wait_until

ROUND_COUNT = int(os.getenv("FAULT_ROUND_COUNT", "1"))
WORKER_COUNT = 3


class FraudExampleTest(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = get_cluster()
        self.cluster.create_topic("claims")
        self.conninfo = create_schema()
        execute_statement(
            self.conninfo,
            "CREATE TABLE suspicious_claims (id BIGSERIAL, parcel TEXT, cents BIGINT)",
        )
        self.stop_event = threading.Event()

    def test_output_is_exact_with_killed_workers_killed_brokers_and_continual_splits(self) -> None:
        workers = [self.start_worker() for _ in range(WORKER_COUNT)]
        with ThreadPoolExecutor() as executor:
            production = executor.submit(self.produce_claims)
            splitting = executor.submit(self.split_ranges)
            try:
                for round_index in range(ROUND_COUNT):
                    self.run_faults(workers, broker_id=round_index % 3)
            finally:
                self.stop_event.set()

        expected = sorted(production.result())
        wait_until("the group has no lag", self.has_caught_up)
        rows = execute_statement(
            self.conninfo, "SELECT parcel, cents FROM suspicious_claims ORDER BY parcel, id"
        )
        print(f"{len(rows)} rows after {splitting.result()} splits", file=sys.stderr)
        self.assertEqual(len(rows), len(expected))
        self.assertEqual([pair for pair in zip(rows, expected) if pair[0] != pair[1]][:5], [])
        self.assertGreater(splitting.result(), 10)
        self.assertEqual([worker.poll() for worker in workers], [None] * WORKER_COUNT)

    def run_faults(self, workers: list[subprocess.Popen[bytes]], broker_id: int) -> None:
        for index in random.sample(range(WORKER_COUNT), 2):
            self.wait_for_new_output()
            self.assertIsNone(workers[index].poll())
            workers[index].kill()
            workers[index] = self.start_worker()
        self.wait_for_new_output()
        self.cluster.stop_broker(broker_id, signal.SIGKILL)
        try:
            self.wait_for_new_output()
        finally:
            self.cluster.start_brokers()
        wait_until(
            "the cluster is healthy",
            lambda: self.cluster.send_request("GET", "/health")["health"] == "ok",
        )

    def start_worker(self) -> subprocess.Popen[bytes]:
        script = str(PACKAGE_DIRECTORY / "examples/fraud.py")
        security = {"RANGELOG_TOKEN": self.cluster.token, "RANGELOG_TLS_CA": self.cluster.ca_file}
        worker = subprocess.Popen(
            [sys.executable, script, ",".join(self.cluster.urls), self.conninfo],
            env={**os.environ, **security},
        )
        self.addCleanup(worker.wait)
        self.addCleanup(worker.kill)
        return worker

    def produce_claims(self) -> list[tuple[str, int]]:
        """Returns the suspicious claims. Their amounts increase, which shows their order."""
        suspicious_claims = []
        with self.cluster.create_client() as client:
            producer = client.create_producer("claims")
            for index in itertools.count():
                if index % 100 == 0 and self.stop_event.wait(0.02):
                    break
                parcel = f"parcel-{int(random.paretovariate(0.3)) % 5000}"
                cents = 50_000 + index if index % 4 else 100
                producer.send(parcel, json.dumps({"cents": cents}))
                if index % 4:
                    suspicious_claims.append((parcel, cents))
        return suspicious_claims

    def split_ranges(self) -> int:
        """Returns the count of splits."""
        while not self.stop_event.wait(0.1):
            with suppress(httpx.HTTPError):
                broker_id = random.randrange(3)
                self.cluster.send_request("POST", "/topics/claims/split", {"count": 2}, broker_id)
                self.cluster.send_request("POST", "/topics/claims/handoff", None, broker_id)
        return int(self.cluster.send_request("GET", "/topics/claims")["splitCount"])

    def wait_for_new_output(self) -> None:
        def count_rows() -> object:
            return execute_statement(self.conninfo, "SELECT count(*) FROM suspicious_claims")

        row_count = count_rows()
        wait_until("a worker commits output", lambda: count_rows() != row_count)
        # The next fault then hits any step of a transaction.
        time.sleep(random.uniform(0, 0.5))

    def has_caught_up(self) -> bool:
        group = self.cluster.send_request("GET", "/topics/claims/groups/fraud")
        return bool(group["lagSeconds"] == 0)
