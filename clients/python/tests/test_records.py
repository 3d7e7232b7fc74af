"""Producers and consumers."""

import signal
import unittest
import uuid
from collections.abc import Iterable
from datetime import UTC, datetime
from decimal import Decimal
from typing import Any
from unittest import mock

import httpx
from servers import get_cluster

import rangelog

KEY_COUNT = 17


def create_pairs(first_index: int, count: int) -> list[tuple[bytes, bytes]]:
    indexes = range(first_index, first_index + count)
    return [(b"parcel-%d" % (index % KEY_COUNT), b"%d" % index) for index in indexes]


def sort_by_key(records: Iterable[Any]) -> list[tuple[bytes, bytes]]:
    """The sort is stable, so equal results have the same order within each key."""
    return sorted((record[:2] for record in records), key=lambda pair: bytes(pair[0]))


class TopicTestCase(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = get_cluster()
        self.client = self.enterContext(self.cluster.create_client())
        self.topic = self.cluster.create_topic()

    def produce_pairs(self, pairs: list[tuple[bytes, bytes]]) -> None:
        with self.client.create_producer(self.topic) as producer:
            for key, value in pairs:
                producer.send(key, value, {"index": value[:10]})

    def read_records(self, **options: Any) -> list[rangelog.Record]:
        consumer = self.client.create_consumer(self.topic, stop_at_end=True, **options)
        return [record for batch in consumer for record in batch.records]


class LookupTest(TopicTestCase):
    def test_latest_record_of_a_key_is_returned(self) -> None:
        self.produce_pairs([(b"\xff+", b"1"), (b"", b"2"), (b"\xff+", b"3"), (b"text", b"4")])
        record = self.client.get_latest(self.topic, b"\xff+")
        self.assertEqual(record, self.read_records(key=b"\xff+")[-1])
        for key, value in (("", b"2"), ("text", b"4")):
            self.assertEqual(getattr(self.client.get_latest(self.topic, key), "value", None), value)

    def test_absent_key_differs_from_an_absent_topic(self) -> None:
        self.assertIsNone(self.client.get_latest(self.topic, "absent"))
        with self.assertRaisesRegex(rangelog.NotFoundError, "TOPIC_NOT_FOUND"):
            self.client.get_latest(self.topic + "-absent", "absent")


class ProducerTest(TopicTestCase):
    def test_sequence_that_is_no_integer_is_refused(self) -> None:
        producer = self.client.create_producer(self.topic, producer_id="outbox")
        sequences: list[Any] = [1.5, Decimal("1.5")]
        for sequence in sequences:
            with self.assertRaises(TypeError):
                producer.send("k", "v", sequence=sequence)

    def test_temporary_producer_repeats_a_large_batch_through_each_broker(self) -> None:
        """The sequences have gaps, and a leader must keep them all although it has stored them."""
        path = f"/v1/topics/{self.topic}/records"
        offer = self.cluster.http.post(self.cluster.urls[0] + path, content=b"").json()
        query = {name: offer[name] for name in ("topicId", "sendTime")}
        query.update(producerId=str(uuid.uuid4()))
        body = b"".join(
            b'{"sequence": %d, "key": "k", "value": ""}\n' % (2 * index) for index in range(140_000)
        )
        responses = [
            self.cluster.http.post(url + path, params=query, content=body).json()
            for url in self.cluster.urls
        ]
        counts = [(response["appended"], response["duplicates"]) for response in responses]
        self.assertEqual(counts, [(140_000, 0), (0, 140_000), (0, 140_000)])

    def test_header_name_that_is_no_string_is_refused(self) -> None:
        headers: Any = {b"type": "delivered"}
        with self.assertRaisesRegex(TypeError, "header name"):
            self.client.create_producer(self.topic).send("k", "v", headers)

    def test_bytes_text_and_headers_are_preserved_with_and_without_compression(self) -> None:
        all_bytes, largest_value = bytes(range(256)), bytes(2**20 - 1)
        with self.client.create_producer(self.topic) as producer:
            producer.send("", "📦", {'é"': "v"})
            producer.send(all_bytes, b"", [("a", all_bytes), ("a", b"")])
            producer.send("z", largest_value)
        expected = [
            (b"", "📦".encode(), (('é"', b"v"),)),
            (all_bytes, b"", (("a", all_bytes), ("a", b""))),
            (b"z", largest_value, ()),
        ]
        for compression in [False, True]:
            self.client = self.enterContext(self.cluster.create_client(compression=compression))
            self.assertEqual(sorted(record[:3] for record in self.read_records()), expected)

    def test_more_than_the_buffer_keeps_its_order(self) -> None:
        pairs = [(key, value.ljust(2000)) for key, value in create_pairs(0, 140_000)]
        self.produce_pairs(pairs)
        self.assertTrue(sort_by_key(self.read_records()) == sort_by_key(pairs))

    def test_retry_after_a_lost_response_stores_nothing_twice(self) -> None:
        send_request = httpx.Client.request
        request_urls = []

        def lose_first_response(http: httpx.Client, method: str, url: str, **options: Any) -> Any:
            response = send_request(http, method, url, **options)
            if options["content"]:
                request_urls.append(url)
                if len(request_urls) == 1:
                    raise httpx.ReadError("planted")
            return response

        with mock.patch.object(httpx.Client, "request", lose_first_response):
            self.produce_pairs(create_pairs(0, 100))
        self.assertNotEqual(request_urls[0], request_urls[1])
        self.assertEqual(sort_by_key(self.read_records()), sort_by_key(create_pairs(0, 100)))

    def test_named_producer_is_deduplicated_across_restarts(self) -> None:
        for expected in ["APPENDED", "DUPLICATE"]:
            producer = self.client.create_producer(self.topic, producer_id="outbox")
            self.assertEqual(producer.send("k", "v", sequence=2**62).wait_for_result(), expected)
        with self.assertRaisesRegex(ValueError, "sequence must be passed"):
            producer.send("k", "v")

    def test_only_the_refused_record_fails_and_one_flush_reports_it(self) -> None:
        producer = self.client.create_producer(self.topic)
        first, refused, last = (producer.send(key, "") for key in ["a", "k" * 1025, "b"])
        self.assertEqual({first.wait_for_result(), last.wait_for_result()}, {"APPENDED"})
        with self.assertRaisesRegex(rangelog.SendError, "RECORD_TOO_LARGE") as raised:
            refused.wait_for_result()
        self.assertEqual(raised.exception.outcome, "NOT_STORED")
        self.assertRaises(rangelog.SendError, producer.flush)
        producer.close()
        self.assertRaisesRegex(rangelog.SendError, "CLOSED", producer.send, "c", "")

    def test_unanswered_send_has_an_unknown_outcome(self) -> None:
        with self.assertRaisesRegex(rangelog.SendError, "NO_RESPONSE") as raised:
            with self.cluster.create_client(urls=self.cluster.urls[2], retry_timeout=0) as client:
                producer = client.create_producer(self.topic)
                producer.send("k", "first").wait_for_result()
                self.enterContext(mock.patch("rangelog._transport.FIRST_RESPONSE_TIMEOUT", 0.1))
                self.cluster.signal_broker(2, signal.SIGSTOP)
                self.addCleanup(self.cluster.signal_broker, 2, signal.SIGCONT)
                producer.send("k", "v")
        self.assertEqual(raised.exception.outcome, "UNKNOWN")


class ConsumerTest(TopicTestCase):
    def test_slices_resume_exactly_after_a_merge(self) -> None:
        self.produce_pairs(create_pairs(-10, 10))
        cursors = self.client.split_cursor(self.client.resolve_cursor(self.topic, "latest"), 3)
        self.produce_pairs(create_pairs(0, 100))
        consumers = [self.client.create_consumer(self.topic, cursor=cursor) for cursor in cursors]
        records = [record for c in consumers for record in c.poll(max_records=5).records]
        merged_cursor = self.client.merge_cursors([c.cursor for c in consumers[1:]])
        records += self.read_records(cursor=consumers[0].cursor)
        records += self.read_records(cursor=merged_cursor)
        self.assertEqual(sort_by_key(records), sort_by_key(create_pairs(0, 100)))

    def test_key_and_start_time_select_records(self) -> None:
        self.produce_pairs(create_pairs(0, 17))
        last_time_ns = max(record.append_time_ns for record in self.read_records())
        self.produce_pairs(create_pairs(17, 34))
        start = datetime.fromtimestamp(last_time_ns / 1e9 + 1e-5, UTC)
        records = self.read_records(start=start, key=b"parcel-1")
        self.assertEqual([record.value for record in records], [b"18", b"35"])

    def test_filters_select_records_and_leave_the_meaning_of_the_cursor(self) -> None:
        self.produce_pairs(create_pairs(0, 100))
        filters = ["index=1*", "index=17,35"]
        batches = list(self.client.create_consumer(self.topic, filters=filters, stop_at_end=True))
        self.assertEqual([record.value for batch in batches for record in batch.records], [b"17"])
        self.produce_pairs(create_pairs(200, 20))
        records = self.read_records(cursor=batches[-1].cursor)
        self.assertEqual(sort_by_key(records), sort_by_key(create_pairs(200, 20)))
        self.assertRaises(rangelog.InvalidArgumentError, self.read_records, filters="index")

    def test_errors_have_types(self) -> None:
        self.assertRaises(rangelog.CursorError, self.read_records, cursor="AAAA")
        self.assertRaises(rangelog.NotFoundError, self.client.create_consumer, "missing")
        with self.assertRaisesRegex(rangelog.InvalidArgumentError, "zone offset"):
            self.read_records(start=datetime(2026, 1, 31))
        for name, value, code in [("token", "x", "UNAUTHENTICATED"), ("ca_file", None, "TLS")]:
            with self.subTest(code), self.cluster.create_client(**{name: value}) as client:
                with self.assertRaisesRegex(rangelog.AccessError, code):
                    client.create_consumer(self.topic)

    def test_topic_name_cannot_select_another_route(self) -> None:
        for topic in ["..", f"x/../{self.topic}", f"{self.topic}/cursor#"]:
            with self.assertRaisesRegex(rangelog.RangelogError, "TOPIC_NOT_FOUND|topic name"):
                self.client.create_consumer(topic)

    def test_token_may_end_with_a_newline(self) -> None:
        with self.cluster.create_client(token=self.cluster.token + "\n") as client:
            self.assertRaises(rangelog.NotFoundError, client.create_consumer, "missing")

    def test_token_is_never_sent_without_tls(self) -> None:
        self.assertRaisesRegex(ValueError, "https", rangelog.Client, "http://127.0.0.1", token="t")
