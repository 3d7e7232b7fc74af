"""Uses a cluster through HTTP only. RANGELOG_HTTP_URLS holds the URLs of at least two brokers."""

import base64
import gzip
import http.client
import json
import os
import time
import unittest
import urllib.request
import uuid
from typing import Any

from http_client import ApiError, Client

FIRST_BROKER, SECOND_BROKER, *_ = map(Client, os.environ["RANGELOG_HTTP_URLS"].split())


def create_records(first: int, count: int) -> list[Any]:
    return [{"key": f"parcel-{i % 17}", "value": str(i)} for i in range(first, first + count)]


def sort_by_key(records: list[Any]) -> list[Any]:
    """The sort is stable, so equal results have the same order within each key."""
    return sorted(records, key=lambda record: str(record["key"]))


class TopicTestCase(unittest.TestCase):
    def setUp(self) -> None:
        self.topic = f"python-{uuid.uuid4()}"
        self.path = f"/v1/topics/{self.topic}"
        self.create_topic()
        self.addCleanup(FIRST_BROKER.send_request, "DELETE", self.path)

    def create_topic(self) -> None:
        settings = {"name": self.topic, "ranges": 4, "autoscale": False}
        FIRST_BROKER.send_request("POST", "/v1/topics", settings)

    def assert_stored(self, expected: list[Any]) -> None:
        records, _ = SECOND_BROKER.read_until_end(self.topic)
        self.assertEqual(sort_by_key(records), sort_by_key(expected))


class ProduceTest(TopicTestCase):
    def test_binary_keys_values_and_headers_are_preserved(self) -> None:
        all_bytes = base64.b64encode(bytes(range(256))).decode()
        records = [
            {"keyBase64": all_bytes, "valueBase64": all_bytes},
            {"key": "", "value": "", "headers": [{"name": "é", "valueBase64": all_bytes}]},
            {"key": "📦", "value": "a\n\nid: forged\r\u2028\x00</script>"},
            {"key": "largest", "value": "\x01" * (2**20 - 7)},
        ]
        FIRST_BROKER.produce_records(self.topic, records)
        self.assertCountEqual(SECOND_BROKER.read_until_end(self.topic)[0], records)
        events = SECOND_BROKER.read_events(self.topic, untilEnd=True)
        batches = [json.loads(e["data"]) for e in events if "data" in e and "event" not in e]
        self.assertCountEqual(sum(batches, []), records)

    def test_latest_record_of_a_key_is_returned(self) -> None:
        records = [{"key": "a", "value": "1"}, {"key": "a", "value": "2"}, {"key": "", "value": ""}]
        FIRST_BROKER.produce_records(self.topic, records)
        path = f"{self.path}/latest"
        self.assertEqual(SECOND_BROKER.send_request("GET", path, key="a"), records[1])
        self.assertEqual(SECOND_BROKER.send_request("GET", path, key=""), records[2])
        with self.assertRaisesRegex(ApiError, "404 KEY_NOT_FOUND"):
            SECOND_BROKER.send_request("GET", path, keyBase64="/w==")
        with self.assertRaisesRegex(ApiError, "400 INVALID_ARGUMENT"):
            SECOND_BROKER.send_request("GET", path)

    def test_json_values_are_embedded_and_other_values_stay_strings(self) -> None:
        embedded = [{"key": "a", "valueJson": {"weight": [1.5, None], "city": "Zürich"}}]
        quoted = [{"key": "b", "value": text} for text in ["", '1}],"cursor":"x","y":[{"z":1']]
        multiline = {"key": "c", "value": '{\r\n\n"id": 1}'}
        FIRST_BROKER.produce_records(self.topic, [*embedded, *quoted, multiline])
        expected = [*embedded, *quoted, {"key": "c", "valueJson": {"id": 1}}]
        self.assertCountEqual(SECOND_BROKER.read_until_end(self.topic, valueJson=True)[0], expected)
        events = SECOND_BROKER.read_events(self.topic, untilEnd=True, valueJson=True)
        batches = [json.loads(event["data"]) for event in events if "event" not in event]
        self.assertCountEqual(sum(batches, []), expected)

    def test_repeat_through_another_broker_stores_only_new_sequences(self) -> None:
        records = create_records(0, 5)
        FIRST_BROKER.produce_records(self.topic, records[:3], producerId="p", firstSequence=7)
        result = SECOND_BROKER.produce_records(self.topic, records, producerId="p", firstSequence=7)
        self.assertEqual((result["appended"], result["duplicateLines"]), (2, [1, 2, 3]))
        self.assert_stored(records)

    def test_sequences_in_lines_may_have_gaps(self) -> None:
        records = create_records(0, 3)
        lines = [{**r, "sequence": s} for r, s in zip(records, [5, 900, str(2**62 + 1)])]
        FIRST_BROKER.produce_records(self.topic, lines[1:], producerId="outbox")
        result = FIRST_BROKER.produce_records(self.topic, lines, producerId="outbox")
        self.assertEqual((result["appended"], result["duplicateLines"]), (1, [2, 3]))
        self.assert_stored(records)

    def test_invalid_request_stores_nothing(self) -> None:
        records = create_records(0, 2)
        cases: list[tuple[list[Any], dict[str, Any], str]] = [
            (records + [{"key": "k"}], {}, '400 MALFORMED_INPUT: line 3: field "value" is missing'),
            (records, {"producerId": "p"}, 'line 1: field "sequence" is missing'),
            (records, {"producerId": "p", "firstSequence": 2**63 - 2}, "line 2: its sequence"),
            (records, {"firstSequence": 0}, "400 INVALID_ARGUMENT: .* requires producerId"),
            (records, {"producerID": "p"}, "400 INVALID_ARGUMENT: unknown parameter 'producerID'"),
            (records * 150_000, {}, "413 REQUEST_TOO_LARGE: .* 8388608 bytes"),
        ]
        for lines, query, expected in cases:
            with self.subTest(expected), self.assertRaisesRegex(ApiError, expected):
                FIRST_BROKER.produce_records(self.topic, lines, **query)
        self.assert_stored([])

    def test_request_without_a_length_is_refused(self) -> None:
        connection = http.client.HTTPConnection(FIRST_BROKER.base_url.removeprefix("http://"))
        self.addCleanup(connection.close)
        connection.putrequest("POST", f"{self.path}/records")
        connection.endheaders()
        response = connection.getresponse()
        self.assertEqual((response.status, json.load(response)["code"]), (411, "LENGTH_REQUIRED"))

    def test_failed_record_has_its_own_outcome(self) -> None:
        first, last = create_records(0, 2)
        with self.assertRaisesRegex(ApiError, "413 RECORD_TOO_LARGE: .* 1024 bytes") as raised:
            FIRST_BROKER.produce_records(
                self.topic, [first, {"key": "k" * 1025, "value": ""}, last]
            )
        (failure,) = raised.exception.body["failures"]
        self.assertEqual((failure["outcome"], failure["lines"]), ("NOT_STORED", [2]))
        self.assert_stored([first, last])

    def test_recreated_topic_takes_the_next_request_and_refuses_old_cursors(self) -> None:
        SECOND_BROKER.produce_records(self.topic, create_records(0, 3))
        _, cursor = FIRST_BROKER.read_until_end(self.topic)
        FIRST_BROKER.send_request("DELETE", self.path)
        self.create_topic()
        with self.assertRaisesRegex(ApiError, "410 CURSOR_TOPIC_DELETED"):
            FIRST_BROKER.read_until_end(self.topic, cursor=cursor)
        SECOND_BROKER.produce_records(self.topic, create_records(3, 3))
        self.assert_stored(create_records(3, 3))

    def test_failed_line_stops_only_the_later_lines_of_its_key(self) -> None:
        first, other, later = ({"key": key, "value": ""} for key in "aba")
        oversized = {"key": "a", "value": "v" * 2**20}
        with self.assertRaisesRegex(ApiError, "413 RECORD_TOO_LARGE") as raised:
            FIRST_BROKER.produce_records(self.topic, [first, oversized, other, later])
        failures = [
            (f["code"], f["outcome"], f["lines"]) for f in raised.exception.body["failures"]
        ]
        self.assertEqual(failures[1:], [("PRODUCER_STOPPED", "NOT_STORED", [4])])
        self.assert_stored([first, other])

    def test_topic_id_selects_one_topic_of_a_name(self) -> None:
        records = create_records(0, 3)
        old_id = SECOND_BROKER.produce_records(self.topic, records)["topicId"]
        self.assertEqual(old_id, FIRST_BROKER.send_request("GET", self.path)["id"])
        FIRST_BROKER.send_request("DELETE", self.path)
        self.create_topic()
        new_id = SECOND_BROKER.produce_records(self.topic, [])["topicId"]
        for broker in [FIRST_BROKER, SECOND_BROKER]:
            with self.assertRaisesRegex(ApiError, "404 TOPIC_NOT_FOUND"):
                broker.produce_records(self.topic, records, topicId=old_id)
        SECOND_BROKER.produce_records(self.topic, records[:1], topicId=new_id)
        self.assert_stored(records[:1])

    def test_request_for_another_cluster_stores_nothing(self) -> None:
        records = create_records(0, 2)
        with FIRST_BROKER.opener.open(f"{FIRST_BROKER.base_url}/v1/topics") as response:
            cluster_id = response.headers["Rangelog-Cluster-Id"]
        for other_id, expected in [("1" * 16, "421 WRONG_CLUSTER"), ("1", "400 INVALID_ARGUMENT")]:
            with self.assertRaisesRegex(ApiError, expected):
                SECOND_BROKER.produce_records(self.topic, records[:1], clusterId=other_id)
        SECOND_BROKER.produce_records(self.topic, records[1:], clusterId=cluster_id)
        self.assert_stored(records[1:])


class ConsumeTest(TopicTestCase):
    def test_poll_without_a_timeout_reaches_its_end(self) -> None:
        FIRST_BROKER.produce_records(self.topic, create_records(0, 10))
        page = FIRST_BROKER.send_request("GET", f"{self.path}/records", untilEnd=True, timeout="0s")
        self.assertEqual((len(page["records"]), page["atEnd"]), (10, True))

    def test_series_stops_at_its_first_end_while_the_topic_grows(self) -> None:
        FIRST_BROKER.produce_records(self.topic, create_records(0, 10))
        query: dict[str, Any] = {"untilEnd": True, "maxRecords": 3}
        records = []
        for index in range(6):
            page = FIRST_BROKER.send_request("GET", f"{self.path}/records", **query)
            records += page["records"]
            if page["atEnd"]:
                break
            query.update(cursor=page["cursor"], end=page["end"])
            FIRST_BROKER.produce_records(self.topic, create_records(10 + 4 * index, 4))
        self.assertTrue(page["atEnd"])
        self.assertEqual(sort_by_key(records), sort_by_key(create_records(0, 10)))

    def test_long_polls_resume_exactly_across_brokers_seals_and_lost_responses(self) -> None:
        expected, received = [], []
        query: dict[str, Any] = {"maxRecords": 70}
        for index, operation in enumerate(["split", "handoff", "merge", "split"]):
            expected += create_records(100 * index, 100)
            FIRST_BROKER.produce_records(self.topic, expected[-100:])
            FIRST_BROKER.send_request("POST", f"{self.path}/{operation}", {"count": 2})
            broker = [FIRST_BROKER, SECOND_BROKER][index // 2]
            broker.send_request("GET", f"{self.path}/records", **query)
            page = broker.send_request("GET", f"{self.path}/records", **query)
            received += page["records"]
            query["cursor"] = page["cursor"]
        received += FIRST_BROKER.read_until_end(self.topic, **query)[0]
        self.assertEqual(sort_by_key(received), sort_by_key(expected))

    def test_end_includes_records_that_follow_an_earlier_request(self) -> None:
        FIRST_BROKER.produce_records(self.topic, create_records(0, 10))
        page = FIRST_BROKER.send_request("GET", f"{self.path}/records", untilEnd=True, maxRecords=3)
        FIRST_BROKER.produce_records(self.topic, create_records(10, 10))
        rest, _ = FIRST_BROKER.read_until_end(self.topic, cursor=page["cursor"])
        self.assertEqual(sort_by_key(page["records"] + rest), sort_by_key(create_records(0, 20)))

    def test_last_event_id_resumes_exactly(self) -> None:
        FIRST_BROKER.produce_records(self.topic, create_records(-5, 5))
        start = {"from": "latest"}
        first_event = next(FIRST_BROKER.read_events(self.topic, **start))
        # Some clients ignore the ID of an event without data.
        self.assertEqual((first_event["event"], first_event["data"]), ("cursor", "[]"))
        last_event_id = first_event["id"]
        expected = create_records(0, 60)
        FIRST_BROKER.produce_records(self.topic, expected)
        received: list[Any] = []
        while len(received) < len(expected):
            broker = [FIRST_BROKER, SECOND_BROKER][len(received) % 2]
            events = broker.read_events(self.topic, last_event_id, maxRecords=7, **start)
            event = next(event for event in events if "event" not in event)
            received += json.loads(event["data"])
            last_event_id = event["id"]
        self.assertEqual(sort_by_key(received), sort_by_key(expected))

    def test_long_poll_returns_no_prefetched_records_of_a_deleted_topic(self) -> None:
        FIRST_BROKER.produce_records(self.topic, create_records(0, 100))
        page = FIRST_BROKER.send_request("GET", f"{self.path}/records", maxRecords=1)
        SECOND_BROKER.send_request("DELETE", self.path)
        self.create_topic()
        with self.assertRaisesRegex(ApiError, "410 CURSOR_TOPIC_DELETED"):
            FIRST_BROKER.send_request("GET", f"{self.path}/records", cursor=page["cursor"])

    def test_stream_reports_the_deletion_of_its_topic(self) -> None:
        events = SECOND_BROKER.read_events(self.topic)
        next(events)
        FIRST_BROKER.send_request("DELETE", self.path)
        self.create_topic()
        *_, last_event = events
        self.assertEqual(last_event["event"], "failure")
        self.assertEqual(json.loads(last_event["data"])["code"], "TOPIC_NOT_FOUND")

    def test_slices_cover_each_record_once_and_merge_into_their_common_end(self) -> None:
        FIRST_BROKER.produce_records(self.topic, create_records(-5, 5))
        start = FIRST_BROKER.send_request("GET", f"{self.path}/cursor", **{"from": "latest"})
        FIRST_BROKER.produce_records(self.topic, create_records(0, 100))
        slices = FIRST_BROKER.send_request("POST", "/v1/cursors/split", {**start, "count": 3})
        pages = [SECOND_BROKER.read_until_end(self.topic, cursor=c) for c in slices["cursors"]]
        self.assertEqual([bool(records) for records, _ in pages], [True] * 3)
        received = [record for records, _ in pages for record in records]
        self.assertEqual(sort_by_key(received), sort_by_key(create_records(0, 100)))

        body = {"cursors": [cursor for _, cursor in pages]}
        merged = FIRST_BROKER.send_request("POST", "/v1/cursors/merge", body)
        FIRST_BROKER.produce_records(self.topic, create_records(100, 50))
        received, _ = FIRST_BROKER.read_until_end(self.topic, **merged)
        self.assertEqual(sort_by_key(received), sort_by_key(create_records(100, 50)))

    def test_invalid_cursor_operation_is_refused(self) -> None:
        cases: list[tuple[str, dict[str, Any], str]] = [
            ("split", {"cursor": "", "count": 1025}, "400 INVALID_ARGUMENT: .* from 1 to 1024"),
            ("merge", {"cursors": []}, "400 INVALID_ARGUMENT: .* from 1 to 1024"),
            ("merge", {"cursors": [None]}, "400 INVALID_ARGUMENT: .* without null"),
            ("merge", {"cursors": ["AAAA"]}, "400 CURSOR_DAMAGED"),
        ]
        for operation, body, expected in cases:
            with self.subTest(body), self.assertRaisesRegex(ApiError, expected):
                FIRST_BROKER.send_request("POST", f"/v1/cursors/{operation}", body)

    def test_polls_and_streams_are_compressed_on_request(self) -> None:
        FIRST_BROKER.produce_records(self.topic, create_records(0, 200))
        for resource in ["records", "events"]:
            url = FIRST_BROKER.format_url(f"{self.path}/{resource}", {"untilEnd": True})
            request = urllib.request.Request(url, headers={"Accept-Encoding": "gzip"})
            with self.subTest(resource), FIRST_BROKER.opener.open(request) as response:
                self.assertEqual(response.headers["Content-Encoding"], "gzip")
                self.assertEqual(gzip.decompress(response.read()).count(b'"parcel-'), 200)

    def test_topic_without_compression_is_never_compressed(self) -> None:
        topic = FIRST_BROKER.send_request("PATCH", self.path, {"compression": "none"})
        self.assertEqual(topic["compression"], "none")
        with self.assertRaisesRegex(ApiError, "400 INVALID_ARGUMENT: compression must be"):
            FIRST_BROKER.send_request("PATCH", self.path, {"compression": "gzip"})
        FIRST_BROKER.produce_records(self.topic, create_records(0, 200))
        for resource in ["records", "events"]:
            url = FIRST_BROKER.format_url(f"{self.path}/{resource}", {"untilEnd": True})
            request = urllib.request.Request(url, headers={"Accept-Encoding": "gzip"})
            with self.subTest(resource), FIRST_BROKER.opener.open(request) as response:
                self.assertIsNone(response.headers["Content-Encoding"])
                self.assertEqual(response.read().count(b'"parcel-'), 200)

    def test_invalid_start_is_refused(self) -> None:
        cases: list[tuple[dict[str, Any], str]] = [
            ({"cursor": ""}, "400 CURSOR_DAMAGED"),
            ({"from": "yesterday"}, "400 INVALID_ARGUMENT: parameter from must be"),
            ({"maxRecords": 0}, "400 INVALID_ARGUMENT: parameter maxRecords must be"),
        ]
        for query, expected in cases:
            with self.subTest(expected), self.assertRaisesRegex(ApiError, expected):
                FIRST_BROKER.send_request("GET", f"{self.path}/records", **query)


class GroupTest(TopicTestCase):
    def setUp(self) -> None:
        super().setUp()
        self.group_path = f"{self.path}/groups/billing"
        self.expected = create_records(0, 200)
        FIRST_BROKER.produce_records(self.topic, self.expected)

    def join_group(self, broker: Client, **options: Any) -> str:
        """Returns the worker's path."""
        worker = broker.send_request("POST", f"{self.group_path}/workers", options)
        return f"{self.group_path}/workers/{worker['workerId']}"

    def process_batch(self, broker: Client, worker_path: str) -> Any:
        batch = broker.send_request("POST", f"{worker_path}/poll", timeout="50ms", maxRecords=30)
        broker.send_request("POST", f"{worker_path}/commit", {"batchId": batch["batchId"]})
        return batch["records"]

    def assert_processed(self, worker_path: str, expected: list[Any]) -> None:
        received: list[Any] = []
        while len(received) < len(expected):
            received += self.process_batch(SECOND_BROKER, worker_path)
        self.assertEqual(sort_by_key(received), sort_by_key(expected))

    def test_workers_on_two_brokers_share_the_keys_and_a_lost_response_loses_nothing(self) -> None:
        first_worker = self.join_group(FIRST_BROKER, name="first")
        lost = FIRST_BROKER.send_request("POST", f"{first_worker}/poll", maxRecords=30)
        self.assertTrue(lost["records"])
        received = self.process_batch(FIRST_BROKER, first_worker)
        with self.assertRaisesRegex(ApiError, "409 STALE_BATCH"):
            FIRST_BROKER.send_request(
                "POST", f"{first_worker}/commit", {"batchId": lost["batchId"]}
            )

        second_worker = self.join_group(SECOND_BROKER, name="second")
        second_count = 0
        while len(received) < len(self.expected):
            received += self.process_batch(FIRST_BROKER, first_worker)
            records = self.process_batch(SECOND_BROKER, second_worker)
            received += records
            second_count += len(records)
            if second_count == 0:
                self.expected += create_records(len(self.expected), 17)
                FIRST_BROKER.produce_records(self.topic, self.expected[-17:])
        self.assertEqual(sort_by_key(received), sort_by_key(self.expected))
        group = FIRST_BROKER.send_request("GET", self.group_path)
        self.assertCountEqual([worker["name"] for worker in group["workers"]], ["first", "second"])
        self.assertEqual(group["lagSeconds"], 0)

    def test_silent_worker_is_replaced_and_cannot_commit(self) -> None:
        silent_worker = self.join_group(FIRST_BROKER, processingTimeout="1s")
        batch = FIRST_BROKER.send_request("POST", f"{silent_worker}/poll")
        self.assert_processed(self.join_group(SECOND_BROKER), self.expected)
        with self.assertRaisesRegex(ApiError, "409 STALE_BATCH|404 WORKER_NOT_FOUND"):
            FIRST_BROKER.send_request(
                "POST", f"{silent_worker}/commit", {"batchId": batch["batchId"]}
            )

    def test_commit_of_a_part_delivers_the_rest_again(self) -> None:
        worker = self.join_group(SECOND_BROKER)
        batch: Any = {"records": []}
        while len(batch["records"]) <= 3:
            batch = SECOND_BROKER.send_request("POST", f"{worker}/poll")
        commit = {"batchId": batch["batchId"], "recordCount": 201}
        with self.assertRaisesRegex(ApiError, '400 INVALID_ARGUMENT: field "recordCount"'):
            SECOND_BROKER.send_request("POST", f"{worker}/commit", commit)
        SECOND_BROKER.send_request("POST", f"{worker}/commit", {**commit, "recordCount": 3})
        self.assert_processed(worker, [r for r in self.expected if r not in batch["records"][:3]])

    def test_keys_move_after_the_session_timeout_instead_of_the_processing_timeout(self) -> None:
        dead_worker = self.join_group(FIRST_BROKER, sessionTimeout="1s", processingTimeout="10m")
        self.assert_processed(self.join_group(SECOND_BROKER), self.expected)
        with self.assertRaisesRegex(ApiError, "404 WORKER_NOT_FOUND"):
            FIRST_BROKER.send_request("POST", f"{dead_worker}/heartbeat")

    def test_heartbeats_do_not_restart_the_processing_timeout(self) -> None:
        worker = self.join_group(FIRST_BROKER, sessionTimeout="5m", processingTimeout="300ms")
        with self.assertRaisesRegex(ApiError, "404 WORKER_NOT_FOUND"):
            while True:
                FIRST_BROKER.send_request("POST", f"{worker}/heartbeat")

    def test_each_commit_restarts_the_processing_timeout(self) -> None:
        worker = self.join_group(FIRST_BROKER, processingTimeout="4s")
        batch = FIRST_BROKER.send_request("POST", f"{worker}/poll")
        for _ in range(12):
            time.sleep(0.5)
            FIRST_BROKER.send_request("POST", f"{worker}/commit", {"batchId": batch["batchId"]})

    def test_worker_of_a_deleted_topic_never_reads_or_commits_its_successor(self) -> None:
        old_worker = self.join_group(FIRST_BROKER)
        FIRST_BROKER.send_request("DELETE", self.path)
        self.create_topic()
        expected = create_records(1000, 50)
        FIRST_BROKER.produce_records(self.topic, expected)
        with self.assertRaisesRegex(ApiError, "404 (TOPIC|GROUP)_NOT_FOUND"):
            while True:
                for record in self.process_batch(FIRST_BROKER, old_worker):
                    self.assertIn(record, self.expected)
        self.assert_processed(self.join_group(SECOND_BROKER), expected)

    def test_reset_to_a_future_time_is_refused(self) -> None:
        FIRST_BROKER.send_request("DELETE", self.join_group(FIRST_BROKER))
        with self.assertRaisesRegex(ApiError, "400 INVALID_ARGUMENT: .* in the future"):
            FIRST_BROKER.send_request(
                "POST", f"{self.group_path}/reset", {"to": "2100-01-01T00:00:00Z"}
            )
        self.assert_processed(self.join_group(SECOND_BROKER), self.expected)

    def test_worker_gets_all_but_the_skipped_record(self) -> None:
        worker = self.join_group(SECOND_BROKER)
        while not (failing := SECOND_BROKER.send_request("GET", self.group_path)["failingRecords"]):
            SECOND_BROKER.send_request("POST", f"{worker}/poll")
        key, append_time = failing[0]["key"], failing[0]["appendTime"]
        skip_path = f"{self.group_path}/skip"
        with self.assertRaisesRegex(ApiError, "400 INVALID_ARGUMENT"):
            FIRST_BROKER.send_request("POST", skip_path, {"key": key})

        body = {"key": key, "appendTime": append_time}
        result = FIRST_BROKER.send_request("POST", skip_path, body)

        query = {"key": key, "cursor": result["cursor"], "end": result["end"], "appendTime": "true"}
        (skipped,) = SECOND_BROKER.send_request("GET", f"{self.path}/records", **query)["records"]
        self.assertEqual(skipped["appendTime"], append_time)
        generation = SECOND_BROKER.send_request("GET", self.group_path)["workers"][0]["generation"]
        while int(SECOND_BROKER.send_request("POST", f"{worker}/poll")["generation"]) < generation:
            pass
        rest = [record for record in self.expected if record["value"] != skipped["value"]]
        self.assertEqual(len(rest), len(self.expected) - 1)
        self.assert_processed(worker, rest)

    def test_reset_and_delete_need_an_empty_group(self) -> None:
        worker = self.join_group(FIRST_BROKER)
        with self.assertRaisesRegex(ApiError, "409 GROUP_NOT_EMPTY"):
            FIRST_BROKER.send_request("DELETE", self.group_path)
        FIRST_BROKER.send_request("DELETE", worker)
        (group,) = FIRST_BROKER.send_request("GET", f"{self.path}/groups")["groups"]
        self.assertGreater(group["lagSeconds"], 0)
        all_groups = SECOND_BROKER.send_request("GET", "/v1/groups")["groups"]
        self.assertIn((self.topic, "billing"), [(g["topic"], g["name"]) for g in all_groups])
        FIRST_BROKER.send_request("POST", f"{self.group_path}/reset", {"to": "latest"})
        self.assertEqual(FIRST_BROKER.send_request("GET", self.group_path)["lagSeconds"], 0)
        FIRST_BROKER.send_request("DELETE", self.group_path)
        with self.assertRaisesRegex(ApiError, "404 GROUP_NOT_FOUND"):
            FIRST_BROKER.send_request("GET", self.group_path)


class AdministrationTest(TopicTestCase):
    def test_topic_is_listed_altered_and_described(self) -> None:
        self.assertIn(self.topic, SECOND_BROKER.send_request("GET", "/v1/topics")["topics"])
        SECOND_BROKER.send_request("PATCH", self.path, {"retention": "36h", "splitRate": 2.5})
        topic = FIRST_BROKER.send_request("GET", self.path, ranges=True)
        self.assertEqual((topic["retention"], topic["splitRate"]), ("36h", 2.5))
        self.assertEqual(len(topic["ranges"]), 4)
        self.assertEqual(FIRST_BROKER.send_request("GET", "/v1/health")["unavailable"], [])
        self.assertGreater(FIRST_BROKER.send_request("GET", "/v1/cluster")["aliveBrokerCount"], 1)

    def request_ticket(
        self, broker: Client, method: str, path: str, body: Any, **query: Any
    ) -> str:
        with self.assertRaisesRegex(ApiError, "428 TICKET_REQUIRED") as raised:
            broker.send_request(method, path, body, **query)
        return str(raised.exception.body["ticket"])

    def test_split_with_a_key_is_applied_once_although_its_response_is_lost(self) -> None:
        request = ("POST", f"{self.path}/split", {"count": 2})
        query = {"idempotencyKey": "split-1"}
        for broker in [FIRST_BROKER, SECOND_BROKER]:
            query["ticket"] = self.request_ticket(broker, *request, **query)
            self.assertEqual(broker.send_request(*request, **query)["splitCount"], 2)

    def test_late_copy_of_a_refused_deletion_with_a_key_deletes_nothing(self) -> None:
        FIRST_BROKER.send_request("DELETE", self.path)
        request = ("DELETE", self.path, None)
        query = {"idempotencyKey": "delete-1"}
        query["ticket"] = self.request_ticket(FIRST_BROKER, *request, **query)
        with self.assertRaisesRegex(ApiError, "404 TOPIC_NOT_FOUND"):
            SECOND_BROKER.send_request(*request, **query)
        self.create_topic()

        self.request_ticket(FIRST_BROKER, *request, **query)

        self.assertIn(self.topic, FIRST_BROKER.send_request("GET", "/v1/topics")["topics"])

    def test_ticket_keeps_the_anchor_of_its_first_request(self) -> None:
        request = ("PATCH", self.path, {"retention": "36h"})
        query = {"idempotencyKey": "late-1", "ticket": "1" * 32}
        query["ticket"] = self.request_ticket(FIRST_BROKER, *request, **query)
        with self.assertRaisesRegex(ApiError, "400 INVALID_ARGUMENT.*has expired"):
            SECOND_BROKER.send_request(*request, **query)

    def test_key_that_is_used_for_another_change_does_not_suppress_it(self) -> None:
        for retention in ["36h", "12h"]:
            request = ("PATCH", self.path, {"retention": retention})
            ticket = self.request_ticket(FIRST_BROKER, *request, idempotencyKey="k")
            topic = FIRST_BROKER.send_request(*request, idempotencyKey="k", ticket=ticket)
            self.assertEqual(topic["retention"], retention)

    def test_metrics_count_requests_by_status(self) -> None:
        with FIRST_BROKER.opener.open(f"{FIRST_BROKER.base_url}/metrics") as response:
            self.assertRegex(response.read(), rb'rangelog_http_requests_total{status="201"} [1-9]')

    def test_retention_bytes_is_altered(self) -> None:
        topic = SECOND_BROKER.send_request("PATCH", self.path, {"retentionBytes": 2**40})
        self.assertEqual(topic["retentionBytes"], 2**40)

    def test_key_space_remembers_merged_ranges(self) -> None:
        FIRST_BROKER.send_request("POST", f"{self.path}/split", {"count": 12})
        FIRST_BROKER.send_request("POST", f"{self.path}/merge", {"count": 12})
        key_space = FIRST_BROKER.send_request("GET", f"{self.path}/key-space")
        self.assertEqual((key_space["rangeCounts"][0], key_space["rangeCounts"][-1]), (4, 4))
        self.assertLessEqual({"split", "merge"}, {seal["kind"] for seal in key_space["seals"]})

    def test_invalid_settings_are_refused(self) -> None:
        cases = [
            ({"name": self.topic}, "409 TOPIC_ALREADY_EXISTS"),
            ({"name": "a b"}, "400 INVALID_ARGUMENT: topic name"),
            ({"name": "a", "ranges": 1.5}, 'field "ranges" must be a positive integer'),
            ({"name": 5}, 'field "name" must be a string'),
            ({"name": "a", "ranges": "2"}, 'field "ranges" must be a positive integer'),
            ({"name": "a", "ranges": 2**40}, "400 INVALID_ARGUMENT"),
            ({"name": "a", "autoscale": 1}, 'field "autoscale" must be true or false'),
            ({"name": "a", "retension": "1d"}, 'unknown field "retension"'),
            (b'{"name": "a"} {}', "the body is not JSON"),
        ]
        for body, expected in cases:
            with self.subTest(expected), self.assertRaisesRegex(ApiError, expected):
                FIRST_BROKER.send_request("POST", "/v1/topics", body)


if __name__ == "__main__":
    unittest.main()
