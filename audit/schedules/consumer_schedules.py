"""Schedules in which a consumer stalls."""

import json
import time
import urllib.request

from cluster import log_step
from native_topic import NativeTopic
from topic import Reader, Topic, group_by_key


def run_event_stream_end(cluster):
    """The end of an event stream with `untilEnd` stays fixed while its client stalls for 40 s."""
    (broker,) = cluster.add_brokers(1)
    topic = Topic(cluster, "parcels")
    cluster.topics.clear()
    # The backlog exceeds the socket buffers.
    for _ in range(40):
        record = json.dumps({"key": "key", "value": "x" * 500_000})
        assert topic.send_request("POST", "/records", record)[0] == 200
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{broker.host.ip}:8400/v1/topics/parcels/events?untilEnd") as stream:
        stream.readline()
        topic.produce_records(100)
        time.sleep(40)
        events = stream.read().decode()
    assert "event: end" in events
    assert topic.id not in events, f"END_TOO_LATE: {events.count(topic.id)} records"


def run_long_poll_end(cluster, records_per_second="4500"):
    """RECORDS_PER_SECOND Long polls with `untilEnd` keep advancing, and end once the load stops."""
    cluster.add_brokers(3)
    topic = NativeTopic(cluster, "parcels", 48)
    topic.start_load(int(records_per_second))
    topic.start_range_changes(0.1, 3)
    reader = Reader(topic)
    for max_records in (20, 100, 500, 5000):
        deadline = time.monotonic() + 10
        initial_count = len(reader.records)
        end_flags = []
        while time.monotonic() < deadline:
            end_flags.append(reader.poll_records(f"untilEnd&maxRecords={max_records}"))
        record_count = len(reader.records) - initial_count
        log_step(
            f"RESULT maxRecords={max_records}: {record_count} records in 10 s,"
            f" {len(end_flags)} polls, {sum(end_flags)} at the end"
        )
        assert record_count, "STALLED"
    assert any(end_flags), "STALLED: no poll of 5000 records reached the end"
    topic.check_history()
    cluster.topics.clear()
    assert group_by_key(reader.read_to_end().records) == group_by_key(topic.replayed_records)
