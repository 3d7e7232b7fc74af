"""Schedules in which a consumer stalls."""

import json
import time
import urllib.request

from topic import Topic


def run_event_stream_end(cluster):
    """The end of an event stream with `untilEnd` stays fixed while its client stalls for 40 s."""
    broker, = cluster.add_brokers(1)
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
