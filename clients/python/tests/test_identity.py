"""A client keeps its cluster, a producer its topic, and a worker its group."""

import json
import signal
import socket
import zlib
from typing import Any
from unittest import mock

import httpx
from servers import wait_until
from test_records import TopicTestCase

import rangelog

OTHER_CLUSTER_ID = "1" * 16


class ClusterTest(TopicTestCase):
    def replace_broker(self, broker_id: int) -> list[str]:
        """Makes a broker refuse each request that names a cluster, and returns the others."""
        send_request = httpx.Client.request
        accepted_urls = []

        def answer_request(http: httpx.Client, method: str, url: str, **options: Any) -> Any:
            if not url.startswith(self.cluster.urls[broker_id]):
                return send_request(http, method, url, **options)
            if "clusterId" in options["params"]:
                return httpx.Response(421, json={"code": "WRONG_CLUSTER", "message": "another"})
            accepted_urls.append(url)
            return httpx.Response(200, json={"duplicateLines": [], "failures": []})

        self.enterContext(mock.patch.object(httpx.Client, "request", answer_request))
        return accepted_urls

    def test_producer_avoids_an_address_that_another_cluster_has_taken(self) -> None:
        with mock.patch("random.sample", lambda urls, count: urls):
            client = self.enterContext(self.cluster.create_client())
        self.client = self.enterContext(self.cluster.create_client(urls=self.cluster.urls[1]))
        producer = client.create_producer(self.topic)
        producer.send("k", "first").wait_for_result()
        accepted_urls = self.replace_broker(0)

        producer.send("k", "second").wait_for_result()

        self.assertEqual(accepted_urls, [])
        self.assertEqual([record.value for record in self.read_records()], [b"first", b"second"])

    def test_client_of_another_cluster_stores_and_joins_nothing(self) -> None:
        client = self.enterContext(self.cluster.create_client(cluster_id=OTHER_CLUSTER_ID))
        producer = client.create_producer(self.topic)
        producer.send("k", "v")
        with self.assertRaisesRegex(rangelog.SendError, "WRONG_CLUSTER") as failed_send:
            producer.flush()
        with self.assertRaisesRegex(rangelog.RangelogError, "WRONG_CLUSTER") as failed_join:
            client.join_group(self.topic, "billing")

        self.assertEqual(failed_send.exception.outcome, "NOT_STORED")
        self.assertNotIsInstance(failed_join.exception, rangelog.UnavailableError)
        self.assertEqual(self.read_records(), [])


class TopicTest(TopicTestCase):
    def test_producer_of_a_deleted_topic_does_not_write_to_its_successor(self) -> None:
        producer = self.client.create_producer(self.topic)
        producer.send("k", "old").wait_for_result()
        self.cluster.send_request("DELETE", f"/topics/{self.topic}")
        self.cluster.create_topic(self.topic)

        producer.send("k", "late")

        self.assertRaisesRegex(rangelog.SendError, "TOPIC_NOT_FOUND", producer.flush)
        self.client.create_producer(self.topic).send("k", "new").wait_for_result()
        self.assertEqual([record.value for record in self.read_records()], [b"new"])

    def test_failed_record_stops_the_later_ones_of_its_key_in_one_request(self) -> None:
        self.enterContext(mock.patch("rangelog.producer._MAX_BATCH_BYTES", 4 << 20))
        producer = self.client.create_producer(self.topic)
        # The lock keeps the producer's thread from sending a part of the records.
        with producer._lock:
            producer.send("k", bytes(2**20))
            later = producer.send("k", "later")
            producer.send("other", "stored")

        self.assertRaisesRegex(rangelog.SendError, "RECORD_TOO_LARGE", producer.flush)
        self.assertRaisesRegex(rangelog.SendError, "PRODUCER_STOPPED", later.wait_for_result)
        self.assertEqual([record.value for record in self.read_records()], [b"stored"])

    def test_paused_broker_applies_no_request_whose_caller_has_left(self) -> None:
        path = f"/v1/topics/{self.topic}"
        self.cluster.send_request("GET", "/topics", broker_id=2)
        requests = [
            ("DELETE", path, ""),
            ("POST", f"{path}/records", json.dumps({"key": "k", "value": "late"})),
            ("POST", f"{path}/groups/late/workers", "{}"),
        ]
        connections = [self.cluster.open_connection(2) for _ in requests]
        abandoned_count = self.count_unavailable_responses(2)
        self.cluster.signal_broker(2, signal.SIGSTOP)
        try:
            for connection, (method, target, body) in zip(connections, requests):
                head = f"Authorization: Bearer {self.cluster.token}\r\nContent-Length: {len(body)}"
                connection.sendall(f"{method} {target} HTTP/1.1\r\n{head}\r\n\r\n{body}".encode())
                # A close with unread TLS messages would reset the connection, and discard them.
                connection.shutdown(socket.SHUT_WR)
                self.addCleanup(connection.close)
        finally:
            self.cluster.signal_broker(2, signal.SIGCONT)

        wait_until(
            "the broker has refused all requests",
            lambda: self.count_unavailable_responses(2) == abandoned_count + len(requests),
        )
        self.assertEqual(self.read_records(), [])
        self.assertEqual(
            self.cluster.send_request("GET", f"/topics/{self.topic}/groups")["groups"], []
        )

    def count_unavailable_responses(self, broker_id: int) -> int:
        lines = self.cluster.http.get(f"{self.cluster.urls[broker_id]}/metrics").text.splitlines()
        return sum(int(float(line.split()[-1])) for line in lines if 'status="503"' in line)


class GroupTest(TopicTestCase):
    def setUp(self) -> None:
        super().setUp()
        self.group_path = f"/topics/{self.topic}/groups/billing"
        self.worker = self.client.join_group(self.topic, "billing")
        self.worker._session.leave_group()

    def test_replaced_worker_does_not_create_its_deleted_group(self) -> None:
        self.cluster.send_request("DELETE", self.group_path)
        self.assertRaisesRegex(rangelog.NotFoundError, "GROUP_NOT_FOUND", self.worker.poll, 0)

    def test_replaced_worker_does_not_join_a_later_group_of_its_name(self) -> None:
        self.cluster.send_request("DELETE", self.group_path)
        self.client.join_group(self.topic, "billing")
        self.assertRaisesRegex(rangelog.NotFoundError, "GROUP_NOT_FOUND", self.worker.poll, 0)

    def test_replaced_worker_does_not_move_to_a_later_topic_of_its_name(self) -> None:
        self.cluster.send_request("DELETE", f"/topics/{self.topic}")
        self.cluster.create_topic(self.topic)
        self.client.join_group(self.topic, "billing")
        self.assertRaisesRegex(rangelog.NotFoundError, "TOPIC_NOT_FOUND", self.worker.poll, 0)

    def test_rejoin_raises_the_generation_above_the_highest_that_the_worker_had(self) -> None:
        # A restore makes the cluster forget generations that it has issued.
        lost_generation = self.worker._max_generation + 1000
        checksum = zlib.crc32(b"generation:%d" % lost_generation)
        token = f"{lost_generation}-{checksum:08x}"
        self.worker._record_generation({"generation": lost_generation, "generationToken": token})
        self.assertGreater(self.worker.poll(0).generation, lost_generation)

    def test_join_with_an_invented_generation_is_refused(self) -> None:
        for name in ("generation", "generationToken"):
            body = {"groupId": self.worker._group_id, name: str(2**62)}
            with self.assertRaisesRegex(httpx.HTTPStatusError, "400"):
                self.cluster.send_request("POST", f"{self.group_path}/workers", body)
