"""Workers, with and without the PostgreSQL checkpoint store."""

import signal
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Any

import psycopg
from servers import create_schema, execute_statement, wait_until
from test_records import TopicTestCase, create_pairs, sort_by_key

import rangelog
from rangelog.postgres import Connection, PostgresStore

PAIRS = create_pairs(0, 200)


def insert_records(connection: Connection, records: Sequence[rangelog.Record]) -> None:
    rows = [record[:2] for record in records]
    connection.cursor().executemany("INSERT INTO output (key, value) VALUES (%s, %s)", rows)


class WorkerTest(TopicTestCase):
    def assert_rest_is_delivered(
        self, worker: rangelog.Worker, committed: Sequence[rangelog.Record]
    ) -> None:
        records = list(committed)

        def process_batch() -> bool:
            batch = worker.poll()
            records.extend(batch.records)
            worker.commit(batch)
            return len(records) >= len(PAIRS)

        wait_until("the worker has all records", process_batch)
        self.assertEqual(sort_by_key(records), sort_by_key(PAIRS))

    def test_heartbeats_keep_a_slow_worker_and_it_commits_a_part(self) -> None:
        self.produce_pairs(PAIRS)
        worker = self.client.join_group(self.topic, "billing", session_timeout=2)
        batch = next(batch for batch in worker if len(batch.records) > 3)
        time.sleep(2.5)
        self.assertTrue(worker.commit(batch, record_count=3))
        self.assert_rest_is_delivered(worker, batch.records[:3])

    def test_group_keeps_its_filter(self) -> None:
        self.client.join_group(self.topic, "billing", filters=["index=1*"])
        group = self.cluster.send_request("GET", f"/topics/{self.topic}/groups/billing")
        self.assertEqual(group["filter"], ["index=1*"])
        with self.assertRaisesRegex(rangelog.InvalidArgumentError, "filter"):
            self.client.join_group(self.topic, "billing")

    def test_graceful_restart_between_poll_and_commit_repeats_nothing(self) -> None:
        self.produce_pairs(PAIRS)
        client = self.enterContext(self.cluster.create_client(urls=self.cluster.urls[1]))
        worker = client.join_group(self.topic, "billing")
        batch = next(iter(worker))
        client.join_group(self.topic, "idle")

        self.cluster.signal_broker(1, signal.SIGTERM)
        try:
            path = f"/topics/{self.topic}/groups/idle"
            wait_until(
                "the broker has removed its idle worker",
                lambda: not self.cluster.send_request("GET", path)["workers"],
            )
            self.assertTrue(worker.commit(batch))
        finally:
            wait_until("broker 1 has exited", lambda: not self.cluster.is_listening(1))
            self.cluster.start_brokers()
        self.assert_rest_is_delivered(worker, batch.records)


class TransactionalWorkerTest(TopicTestCase):
    def setUp(self) -> None:
        super().setUp()
        self.produce_pairs(PAIRS)
        self.conninfo = create_schema()
        execute_statement(self.conninfo, "CREATE TABLE output (id SERIAL, key BYTEA, value BYTEA)")

    def join_group(
        self, stall_timeout: float = 60, **options: Any
    ) -> rangelog.TransactionalWorker[Connection]:
        store = self.enterContext(PostgresStore(self.conninfo, stall_timeout=stall_timeout))
        store.create_tables()
        return self.client.join_group(self.topic, "billing", store=store, **options)

    def read_output(self) -> list[tuple[Any, ...]]:
        return execute_statement(self.conninfo, "SELECT key, value FROM output ORDER BY id")

    def assert_output_completes(
        self,
        worker: rangelog.TransactionalWorker[Connection],
        expected: Sequence[tuple[bytes, bytes]] = PAIRS,
    ) -> None:
        def process_batch() -> bool:
            # A slow machine can exceed a short stall timeout.
            with suppress(psycopg.errors.IdleInTransactionSessionTimeout, psycopg.OperationalError):
                worker.commit(worker.poll(timeout=0.1), insert_records)
            return len(self.read_output()) >= len(expected)

        wait_until("the output has all records", process_batch)
        self.assertEqual(sort_by_key(self.read_output()), sort_by_key(expected))

    def test_callback_whose_body_does_not_run_commits_nothing(self) -> None:
        async def write_later(*_: object) -> None:
            pass

        worker = self.join_group()
        callbacks: list[Any] = [write_later, lambda _, records: (record for record in records)]
        for callback in callbacks:
            with self.assertRaisesRegex(TypeError, "write_output must finish its work"):
                worker.commit(next(iter(worker)), callback)

        self.assert_output_completes(worker)

    def test_partial_failed_and_skipped_commits_resume_at_the_stored_cursor(self) -> None:
        def hide_failed_statement(
            connection: Connection, records: Sequence[rangelog.Record]
        ) -> None:
            insert_records(connection, records)
            with suppress(psycopg.DataError):
                connection.execute("SELECT 1 / 0")

        worker = self.join_group()
        skipped_batch = next(iter(worker))
        batch = next(batch for batch in worker if len(batch.records) > 3)
        self.assertFalse(worker.commit(skipped_batch, insert_records))
        self.assertRaises(psycopg.Error, worker.commit, batch, hide_failed_statement)
        self.assertTrue(worker.commit(batch, insert_records, record_count=3))
        self.assertFalse(worker.commit(batch, insert_records))
        self.assertEqual(self.read_output(), [record[:2] for record in batch.records[:3]])
        self.assert_output_completes(worker)

    def test_skips_omit_only_their_records_after_a_failed_batch_and_a_restart(self) -> None:
        path = f"/topics/{self.topic}"
        key_path = f"{path}/records?key=parcel-5&appendTime=true&untilEnd=true"
        last_record = self.cluster.send_request("GET", key_path)["records"][-1]
        with self.join_group() as worker:
            next(iter(worker))
            for skip in [
                {"key": "parcel-0", "backlog": True},
                {"key": "parcel-5", "appendTime": last_record["appendTime"]},
            ]:
                self.cluster.send_request("POST", f"{path}/groups/billing/skip", skip)
            skipped = [pair for pair in PAIRS if pair[0] == b"parcel-0"]
            skipped.append((b"parcel-5", last_record["value"].encode()))

            def commit_batch_without_skipped_records() -> bool:
                batch = worker.poll(max_records=10)
                if not any(record[:2] in skipped for record in batch.records):
                    worker.commit(batch, insert_records)
                return len(self.read_output()) >= 100

            wait_until("the running worker has continued", commit_batch_without_skipped_records)
        later_pairs = create_pairs(len(PAIRS), 20)
        self.produce_pairs(later_pairs)

        expected = [pair for pair in PAIRS if pair not in skipped] + later_pairs
        self.assert_output_completes(self.join_group(), expected)

    def test_replaced_worker_writes_nothing_before_any_successor_has_claimed(self) -> None:
        worker = self.join_group(processing_timeout=1)
        batch = next(iter(worker))

        def write_until_replaced(
            connection: Connection, records: Sequence[rangelog.Record]
        ) -> None:
            insert_records(connection, records)
            path = f"/topics/{self.topic}/groups/billing"
            wait_until("it has left", lambda: not self.cluster.send_request("GET", path)["workers"])

        self.assertFalse(worker.commit(batch, write_until_replaced))
        self.assertEqual(self.read_output(), [])
        self.assert_output_completes(worker)

    def test_successor_ends_a_transaction_that_stalls_in_a_copy(self) -> None:
        def stall_in_copy(connection: Connection, records: Sequence[rangelog.Record]) -> None:
            insert_records(connection, records)
            with connection.cursor().copy("COPY output (key, value) FROM STDIN"):
                with ThreadPoolExecutor() as executor:
                    successor = self.join_group(stall_timeout=0.3)
                    results.append(executor.submit(self.assert_output_completes, successor))

        results: list[Any] = []
        worker = self.join_group(processing_timeout=1)
        self.assertRaises(psycopg.Error, worker.commit, next(iter(worker)), stall_in_copy)
        results[0].result()
        self.assertEqual(len(self.read_output()), len(PAIRS))

    def test_claim_changes_nothing_if_a_row_was_committed_after_its_read(self) -> None:
        worker = self.join_group()
        batch = next(iter(worker))

        def replace_rows(_: int, rows: list[rangelog.Checkpoint]) -> rangelog.CheckpointChanges:
            self.assertTrue(worker.commit(batch, insert_records))
            return rangelog.CheckpointChanges(rows, [rows[0]._replace(generation=2**62)])

        with PostgresStore(self.conninfo, stall_timeout=60) as store:
            store.update_checkpoints(rangelog.GroupId(self.topic, "billing"), replace_rows)
        rows = execute_statement(self.conninfo, "SELECT generation FROM rangelog_checkpoints")
        self.assertEqual(rows, [(batch.generation,)])

    def test_reset_is_applied_once_among_50_000_markers(self) -> None:
        with self.join_group() as worker:
            self.assert_output_completes(worker)
        execute_statement(
            self.conninfo,
            """TRUNCATE output;
            INSERT INTO rangelog_checkpoints
            SELECT topic, group_name, -4000000000000000000 - index, cursor_text
            FROM rangelog_checkpoints, generate_series(1, 50000) AS index""",
        )
        path = f"/topics/{self.topic}/groups/billing/reset"
        self.cluster.send_request("POST", path, {"to": "earliest"})
        with self.join_group() as worker:
            self.assertTrue(worker.commit(next(iter(worker)), insert_records, record_count=1))

        self.assert_output_completes(self.join_group())
        statement = "SELECT count(*) FROM rangelog_checkpoints WHERE generation < 0"
        self.assertEqual(execute_statement(self.conninfo, statement), [(50_001,)])

    def test_lost_rows_fail_polls_until_a_reset(self) -> None:
        with self.join_group() as worker:
            self.assert_output_completes(worker)
        execute_statement(self.conninfo, "TRUNCATE output, rangelog_checkpoints")
        with self.join_group() as worker:
            self.assertRaisesRegex(rangelog.InvalidArgumentError, "lost the rows", worker.poll)
        path = f"/topics/{self.topic}/groups/billing/reset"
        self.cluster.send_request("POST", path, {"to": "earliest"})
        self.assert_output_completes(self.join_group())
