"""Runs both examples as processes, under faults. FAULT_ROUND_COUNT lengthens the run."""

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
from functools import partial
from typing import NamedTuple

import httpx
from servers import (
    CLIENTS_DIRECTORY,
    SMALL_CLUSTER_OPTIONS,
    Cluster,
    create_schema,
    execute_statement,
    get_cluster,
    wait_until,
)

ROUND_COUNT = int(os.getenv("FAULT_ROUND_COUNT", "1"))
WORKER_COMMANDS = 3 * [
    [sys.executable, str(CLIENTS_DIRECTORY / "python/examples/fraud.py")],
    ["node", str(CLIENTS_DIRECTORY / "typescript/dist/examples/alerts.js")],
]


class Claim(NamedTuple):
    parcel: str
    cents: int
    priority: str


class ExamplesTest(unittest.TestCase):
    def prepare_servers(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.cluster.create_topic("claims")
        self.conninfo = create_schema()
        for table in ["suspicious_claims", "alerts"]:
            statement = f"CREATE TABLE {table} (id BIGSERIAL, parcel TEXT, cents BIGINT)"
            execute_statement(self.conninfo, statement)
        for table in ["fraud_event_ids", "alert_event_ids"]:
            statement = f"CREATE TABLE {table} (id BYTEA, EXCLUDE USING hash (id WITH =))"
            execute_statement(self.conninfo, statement)
        self.stop_event = threading.Event()

    def test_output_is_exact_with_killed_workers_killed_brokers_and_continual_splits(self) -> None:
        self.prepare_servers(get_cluster())
        workers = list(map(self.start_worker, WORKER_COMMANDS))
        with ThreadPoolExecutor() as executor:
            production = executor.submit(self.produce_claims)
            splitting = executor.submit(self.split_ranges)
            try:
                for round_index in range(ROUND_COUNT):
                    self.run_faults(workers, broker_id=round_index % 3)
            finally:
                self.stop_event.set()

        claims = production.result()
        print(f"{len(claims)} claims, {splitting.result()} splits", file=sys.stderr)
        self.assert_output("fraud", "suspicious_claims", [c for c in claims if c.cents >= 50_000])
        self.assert_output("alerts", "alerts", [c for c in claims if c.priority == "high"])
        self.assertGreater(splitting.result(), 10)
        self.assertEqual([worker.poll() for worker in workers], [None] * len(workers))

    def test_examples_continue_after_a_restore(self) -> None:
        self.prepare_servers(Cluster(*SMALL_CLUSTER_OPTIONS))
        self.addCleanup(self.cluster.kill_brokers)
        workers = list(map(self.start_worker, WORKER_COMMANDS[:2]))
        self.send_claim_and_wait_for_rows(expected_row_count=1)

        self.cluster.restore_on_new_machines()

        self.send_claim_and_wait_for_rows(expected_row_count=2)
        self.assertEqual([worker.poll() for worker in workers], [None, None])

    def test_resent_claims_take_effect_once(self) -> None:
        self.prepare_servers(Cluster(*SMALL_CLUSTER_OPTIONS))
        self.addCleanup(self.cluster.kill_brokers)
        for command in WORKER_COMMANDS[:2]:
            self.start_worker(command)
        first, second = Claim("a", 60_001, "high"), Claim("a", 60_002, "high")
        for claims, expected in [([first, first], [first]), ([first, second], [first, second])]:
            with self.cluster.create_client() as client:
                producer = client.create_producer("claims")
                for claim in claims:
                    headers = {"priority": claim.priority, "event-id": str(claim.cents)}
                    producer.send(claim.parcel, json.dumps({"cents": claim.cents}), headers)
            statement = (
                "SELECT 1 FROM suspicious_claims JOIN alerts USING (cents)"
                f" WHERE cents = {claims[-1].cents}"
            )
            wait_until(
                "both tables have the last claim",
                partial(execute_statement, self.conninfo, statement),
            )

            self.assert_output("fraud", "suspicious_claims", expected)
            self.assert_output("alerts", "alerts", expected)

    def test_claims_with_an_empty_first_id_or_none_are_all_stored(self) -> None:
        self.prepare_servers(Cluster(*SMALL_CLUSTER_OPTIONS))
        self.addCleanup(self.cluster.kill_brokers)
        for command in WORKER_COMMANDS[:2]:
            self.start_worker(command)
        claim, last = Claim("a", 60_001, "high"), Claim("a", 60_002, "high")
        with self.cluster.create_client() as client:
            producer = client.create_producer("claims")
            id_lists: list[list[str]] = [[""], ["", "second"], []]
            for ids in 2 * id_lists:
                headers = [("priority", "high"), *(("event-id", each) for each in ids)]
                producer.send("a", json.dumps({"cents": claim.cents}), headers)
            producer.send("a", json.dumps({"cents": last.cents}), {"priority": "high"})
        statement = "SELECT 1 FROM suspicious_claims JOIN alerts USING (cents) WHERE cents = 60002"
        wait_until(
            "both tables have the last claim", partial(execute_statement, self.conninfo, statement)
        )

        self.assert_output("fraud", "suspicious_claims", [*6 * [claim], last])
        self.assert_output("alerts", "alerts", [*6 * [claim], last])

    def send_claim_and_wait_for_rows(self, expected_row_count: int) -> None:
        with self.cluster.create_client() as client:
            client.create_producer("claims").send("a", '{"cents": 60000}', {"priority": "high"})
        statement = "SELECT (SELECT count(*) FROM suspicious_claims), (SELECT count(*) FROM alerts)"
        wait_until(
            f"both tables have {expected_row_count} rows",
            lambda: execute_statement(self.conninfo, statement) == [(expected_row_count,) * 2],
        )

    def assert_output(self, group: str, table: str, claims: list[Claim]) -> None:
        path = f"/topics/claims/groups/{group}"
        wait_until(
            f"{group} has no lag", lambda: self.cluster.send_request("GET", path)["lagSeconds"] == 0
        )
        rows = execute_statement(
            self.conninfo, f"SELECT parcel, cents FROM {table} ORDER BY parcel, id"
        )
        expected = [claim[:2] for claim in sorted(claims, key=lambda claim: claim.parcel)]
        self.assertEqual(len(rows), len(expected))
        self.assertEqual([pair for pair in zip(rows, expected) if pair[0] != pair[1]][:5], [])

    def run_faults(self, workers: list[subprocess.Popen[bytes]], broker_id: int) -> None:
        for index in random.sample(range(len(workers)), 4):
            self.wait_for_new_output()
            self.assertIsNone(workers[index].poll())
            workers[index].kill()
            workers[index] = self.start_worker(WORKER_COMMANDS[index])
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

    def start_worker(self, command: list[str]) -> subprocess.Popen[bytes]:
        worker = subprocess.Popen(
            [*command, ",".join(self.cluster.urls), self.conninfo],
            env={**os.environ, **self.cluster.security_variables},
        )
        self.addCleanup(worker.wait)
        self.addCleanup(worker.kill)
        return worker

    def produce_claims(self) -> list[Claim]:
        """The amounts are distinct, so they show the order of the output."""
        claims = []
        with self.cluster.create_client() as client:
            producer = client.create_producer("claims")
            for index in itertools.count():
                if index % 100 == 0 and self.stop_event.wait(0.02):
                    break
                parcel = f"parcel-{int(random.paretovariate(0.3)) % 5000}"
                cents = 50_000 + index if index % 4 else -index
                priority = "low" if index % 3 else "high"
                producer.send(parcel, json.dumps({"cents": cents}), {"priority": priority})
                claims.append(Claim(parcel, cents, priority))
        return claims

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
