"""Both PostgreSQL stores beside stalled workers and slow brokers."""

import threading
import time
import uuid
from collections.abc import Callable
from contextlib import closing, suppress
from typing import Any

import msgpack
import psycopg
from servers import WAIT_TIMEOUT, create_schema, execute_statement
from test_faults import FaultTestCase, Reply, call_typescript

import rangelog
from rangelog.postgres import PostgresStore

STALL_TIMEOUT = 2
ADD_CHARGE = "UPDATE account SET charge_count = charge_count + 1"
BATCH = {
    "records": [[b"k", b"v", [], 2**60]],
    "generation": "1",
    "batchId": "1",
    "checkpoint": {"generation": "1", "expectedCursor": "c", "cursor": "c"},
}


def commit_in_python(url: str, conninfo: str) -> str:
    with rangelog.Client(url) as client:
        with PostgresStore(conninfo, stall_timeout=STALL_TIMEOUT) as store:
            worker = client.join_group("parcels", "billing", store=store)
            for _ in range(5):
                with suppress(psycopg.errors.LockNotAvailable):
                    is_committed = worker.commit(
                        worker.poll(), lambda connection, _: connection.execute(ADD_CHARGE)
                    )
                    return "committed" if is_committed else "outdated"
    return "blocked"


def commit_in_typescript(url: str, conninfo: str) -> str:
    return call_typescript("commit", url, "", 60, conninfo)


class StoreTest(FaultTestCase):
    def setUp(self) -> None:
        """The workers log in with a default role, which owns the tables."""
        conninfo = create_schema()
        ((schema,),) = execute_statement(conninfo, "SELECT current_schema()")
        password = uuid.uuid4().hex
        execute_statement(
            conninfo,
            f"""CREATE ROLE {schema}; GRANT ALL ON SCHEMA {schema} TO {schema};
            CREATE ROLE login_{schema} LOGIN PASSWORD '{password}' IN ROLE {schema};
            ALTER ROLE login_{schema} SET role = {schema}""",
        )
        self.conninfo = f"postgresql://login_{schema}:{password}@{conninfo.partition('@')[2]}"
        with PostgresStore(self.conninfo) as store:
            store.create_tables()
        execute_statement(
            self.conninfo,
            """CREATE TABLE account AS SELECT 0 AS charge_count;
            CREATE TABLE notes (note TEXT);
            INSERT INTO rangelog_checkpoints
            VALUES ('parcels', 'billing', 1, 'c'), ('refunds', 'billing', 1, 'c')""",
        )

    def start_broker(self, checkpoint_delay: float = 0) -> str:
        def select_reply(target: str, _: bytes) -> Reply:
            if "/poll" in target:
                return Reply(200, msgpack.packb(BATCH), "application/vnd.msgpack")
            if "/checkpoint" in target:
                time.sleep(checkpoint_delay)
            return Reply(200, {"workerId": "first"})

        return self.start_routing_server(select_reply)

    def start_copy_of_another_group(self) -> psycopg.Connection[Any]:
        """Locks the account. PostgreSQL counts the session as active, and not as idle."""
        connection = self.enterContext(closing(psycopg.connect(self.conninfo)))
        connection.execute("UPDATE rangelog_checkpoints SET generation = 1 WHERE topic = 'refunds'")
        connection.execute(ADD_CHARGE)
        connection.pgconn.exec_(b"COPY notes FROM STDIN")
        return connection

    def assert_results(
        self, commit: Callable[[Callable[[str, str], str]], str], expected: str, count: int
    ) -> None:
        for commit_batch in (commit_in_python, commit_in_typescript):
            with self.subTest(commit_batch.__name__):
                self.assertEqual(commit(commit_batch), expected)
        rows = execute_statement(self.conninfo, "SELECT charge_count FROM account")
        self.assertEqual(rows, [(count,)])

    def test_stalled_worker_of_another_group_is_terminated(self) -> None:
        def commit(commit_batch: Callable[[str, str], str]) -> str:
            with closing(self.start_copy_of_another_group()):
                return commit_batch(self.start_broker(), self.conninfo)

        self.assert_results(commit, "committed", 2)

    def test_copy_that_advances_is_not_terminated(self) -> None:
        def commit(commit_batch: Callable[[str, str], str]) -> str:
            commit_end = threading.Event()

            def send_rows() -> None:
                while not commit_end.wait(0.1):
                    connection.pgconn.put_copy_data(b"n" * 100_000 + b"\n")
                    connection.pgconn.flush()

            with closing(self.start_copy_of_another_group()) as connection:
                sender = threading.Thread(target=send_rows)
                sender.start()
                try:
                    return commit_batch(self.start_broker(), self.conninfo)
                finally:
                    commit_end.set()
                    sender.join()

        self.assert_results(commit, "blocked", 0)

    def test_broker_that_outlasts_the_stall_timeout_causes_no_database_error(self) -> None:
        url = self.start_broker(checkpoint_delay=STALL_TIMEOUT + 1)
        self.assert_results(lambda commit_batch: commit_batch(url, self.conninfo), "outdated", 0)

    def test_signal_handler_can_close_a_store_during_its_transaction(self) -> None:
        store = PostgresStore(self.conninfo)
        connections: list[Any] = []

        def close_store(connection: Any) -> bool:
            connections.append(connection)
            store.close()
            return True

        group, row = rangelog.GroupId("parcels", "billing"), rangelog.Checkpoint(1, "c")
        thread = threading.Thread(
            target=store.commit_output, args=(group, row, "d", close_store), daemon=True
        )
        thread.start()
        thread.join(WAIT_TIMEOUT)
        self.assertTrue(connections[0].closed)
