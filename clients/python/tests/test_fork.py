"""Objects that a forked child has inherited."""

import multiprocessing
from collections.abc import Callable
from typing import Any

from servers import create_schema
from test_records import TopicTestCase

import rangelog
from rangelog.postgres import PostgresStore


class ForkTest(TopicTestCase):
    def run_in_child(self, function: Callable[[], object]) -> None:
        child = multiprocessing.get_context("fork").Process(target=function)
        child.start()
        child.join(60)
        child.kill()
        self.assertEqual(child.exitcode, 0)

    def assert_refused(self, function: Callable[[], object]) -> None:
        with self.assertRaisesRegex(rangelog.RangelogError, "CLOSED.*after the fork"):
            function()

    def test_child_reads_and_writes_on_connections_of_its_own(self) -> None:
        self.produce_pairs([(b"k", b"parent")])
        parent_pool = self.client._transport._pools.get_value()

        def use_client() -> None:
            self.assertIsNot(self.client._transport._pools.get_value(), parent_pool)
            self.produce_pairs([(b"k", b"child")])
            self.assertEqual(len(self.read_records()), 2)
            self.client.close()

        self.run_in_child(use_client)

        self.assertEqual([record.value for record in self.read_records()], [b"parent", b"child"])

    def test_inherited_producer_and_worker_fail_at_once_and_stay_open_in_the_parent(self) -> None:
        producer = self.client.create_producer(self.topic)
        producer.send("k", "before").wait_for_result()
        worker = self.client.join_group(self.topic, "billing", session_timeout=60)
        batch = next(iter(worker))

        def use_inherited_objects() -> None:
            self.assert_refused(lambda: producer.send("k", "child"))
            self.assert_refused(producer.flush)
            self.assert_refused(worker.poll)
            self.assert_refused(lambda: worker.commit(batch))
            self.client.close()

        self.run_in_child(use_inherited_objects)

        self.assertTrue(worker.commit(batch))
        self.assertEqual(producer.send("k", "after").wait_for_result(), "APPENDED")
        self.assertEqual([record.value for record in self.read_records()], [b"before", b"after"])

    def test_child_of_a_store_has_a_session_of_its_own(self) -> None:
        store = self.enterContext(PostgresStore(create_schema()))

        def read_backend_id() -> Any:
            with store._open_transaction() as connection:
                return connection.execute("SELECT pg_backend_pid()").fetchone()

        parent_id = read_backend_id()

        def use_store() -> None:
            self.assertNotEqual(read_backend_id(), parent_id)
            store.close()

        self.run_in_child(use_store)

        self.assertEqual(read_backend_id(), parent_id)
