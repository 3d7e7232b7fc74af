#!/usr/bin/env python3
"""Shows which classes grow in the live heap of three brokers under a steady, changing load.

Usage, as root from the repository's root: cases/limits/lib/run_soak.py MINUTES OUTPUT_DIRECTORY

The brokers have an archive and a Kafka listener. Topics, groups, workers, producers and connections
are created and removed throughout. Each retention is a few minutes. The brokers have few shards and
frequent snapshots, and the load has many topics, so that most bounded caches and logs fill early.
Some take longer than an hour (journal/leads/halts-settled-0.4.md).
The output directory gets each histogram and the brokers' logs.
"""
import itertools
import json
import shutil
import struct
import threading
from collections.abc import Iterator

import kafka_wire
from limits_cluster import *

DURATION_SECONDS = 60 * int(sys.argv[1])
OUTPUT_DIRECTORY = Path(sys.argv[2])
SAMPLE_INTERVAL_SECONDS = 120
MAX_GROWTH_BYTES_PER_HOUR = 2 << 20
INIT_PRODUCER_ID_API_KEY = 22
TOPIC_SETTINGS = {"retention": "3m", "localRetention": "10s"}
STEADY_TOPIC = "steady"

Histogram = dict[str, tuple[int, int]]
outcome_counts: collections.Counter[str] = collections.Counter()


def call_api(broker, method: str, path: str, body=None) -> dict:
    status, response = broker.send_request(method, f"/v1{path}", body, 20)
    outcome_counts["ok" if 200 <= status < 300 else response.get("code", str(status))] += 1
    return response


def produce_over_http(broker, topic: str, query: str = "") -> None:
    lines = "".join(f'{{"key": "k{index}", "value": "{"v" * 200}"}}\n' for index in range(50))
    call_api(broker, "POST", f"/topics/{topic}/records{query}", lines)


def produce_over_kafka(broker, topic: str, is_idempotent: bool) -> None:
    records = [kafka_wire.encode_record(b"k%d" % index, b"v" * 200) for index in range(5)]
    with kafka_wire.open_connection(broker.host.ip, KAFKA_PORT) as connection:
        connection.sendall(kafka_wire.encode_metadata_request([topic]))
        kafka_wire.skip_response(connection)
        producer_id = -1
        if is_idempotent:
            body = struct.pack(">hi", -1, 60_000)
            connection.sendall(kafka_wire.encode_request(INIT_PRODUCER_ID_API_KEY, 1, body))
            producer_id = struct.unpack_from(">q", kafka_wire.read_response(connection), 6)[0]
        batch = kafka_wire.encode_batch(records, False, producer_id, 0 if is_idempotent else -1)
        connection.sendall(kafka_wire.encode_produce_request({topic: [batch]}))
        error_code = kafka_wire.parse_first_produce_error(kafka_wire.read_response(connection))
        outcome_counts[f"Kafka error {error_code}" if error_code else "ok"] += 1


def run_worker(broker, topic: str, group: str, leaves_group: bool) -> None:
    path = f"/topics/{topic}/groups/{group}/workers"
    worker_id = call_api(broker, "POST", path, {"processingTimeout": "5s"}).get("workerId")
    batch = call_api(broker, "POST", f"{path}/{worker_id}/poll?timeout=1s")
    if batch.get("records"):
        call_api(broker, "POST", f"{path}/{worker_id}/commit", {"batchId": batch["batchId"]})
    if leaves_group:
        call_api(broker, "DELETE", f"{path}/{worker_id}")


def cycle_topic(cluster, broker, index: int) -> None:
    """Creates and uses one topic, and deletes the one of 100 cycles ago."""
    topic = f"topic-{index}"
    call_api(broker, "POST", "/topics", {"name": topic, "ranges": 2, **TOPIC_SETTINGS})
    produce_over_http(broker, topic, f"?producerId=producer-{index}&firstSequence=0")
    produce_over_http(broker, topic, f"?producerId=second-{index}&firstSequence=0")
    produce_over_kafka(broker, topic, is_idempotent=True)
    call_api(broker, "POST", f"/topics/{topic}/handoff", {"count": 1})
    produce_over_http(broker, topic)
    call_api(broker, "GET", f"/topics/{topic}/records?untilEnd")
    run_worker(broker, topic, "group", leaves_group=index % 4 != 0)
    if index >= 100:
        call_api(broker, "GET", f"/topics/topic-{index - 100}/records?untilEnd")
        call_api(broker, "DELETE", f"/topics/topic-{index - 100}")


def cycle_group(cluster, broker, index: int) -> None:
    run_worker(broker, STEADY_TOPIC, f"group-{index}", leaves_group=True)
    call_api(broker, "DELETE", f"/topics/{STEADY_TOPIC}/groups/group-{index}")


def produce_steadily(cluster, broker, index: int) -> None:
    produce_over_http(broker, STEADY_TOPIC, f"?producerId=steady&firstSequence={50 * index}")
    produce_over_kafka(broker, STEADY_TOPIC, is_idempotent=False)


def read_and_administer(cluster, broker, index: int) -> None:
    records_path = f"/topics/{STEADY_TOPIC}/records"
    call_api(broker, "GET", f"{records_path}?from=earliest")
    call_api(broker, "GET", f"{records_path}?key=k{index % 50}&timeout=1s")
    call_api(broker, "GET", f"{records_path}?from=latest&filter=absent={index}&timeout=1s")
    call_api(broker, "POST", f"/topics/{STEADY_TOPIC}/handoff", {"count": 1})
    for path in ("/health", "/cluster", "/topics", "/groups"):
        call_api(broker, "GET", path)
    broker.send_request("GET", "/metrics")


def run_native_clients(cluster, broker, index: int) -> None:
    options = [STEADY_TOPIC, "--bootstrap", broker.address]
    for command, stdin in (
        (["produce", *options], '{"key": "native", "value": "v"}\n' * 100),
        (["consume", *options, "--until-end"], ""),
    ):
        result = subprocess.run([RANGELOG, *command], input=stdin, text=True, capture_output=True)
        outcome_counts[result.stderr[:60] if result.returncode else "ok"] += 1


def repeat_step(cluster, step, interval_seconds: float, indexes: Iterator[int]) -> None:
    for index in indexes:
        start_time = time.monotonic()
        try:
            step(cluster, cluster.brokers[index % len(cluster.brokers)], index)
        except OSError as error:
            outcome_counts[type(error).__name__] += 1
        time.sleep(max(0.0, start_time + interval_seconds - time.monotonic()))


def compute_hourly_growth(samples: list[Histogram]) -> dict[str, int]:
    """Compares each class's lowest size in the middle third of samples with that in the last."""
    count = len(samples) // 3
    hours = count * SAMPLE_INTERVAL_SECONDS / 3600

    def find_lowest_bytes(name: str, part: list[Histogram]) -> int:
        return min(sample.get(name, (0, 0))[1] for sample in part)

    return {
        name: round(
            (
                find_lowest_bytes(name, samples[-count:])
                - find_lowest_bytes(name, samples[-2 * count : -count])
            )
            / hours
        )
        for name in samples[-1]
    }


def run_soak(cluster) -> tuple[bool, str]:
    OUTPUT_DIRECTORY.mkdir(parents=True, exist_ok=True)
    options = [
        "--backup-retention=3m",
        "--set=cluster.shardCount=4",
        "--set=cluster.raft.snapshotThresholdBytes=131072",
    ]
    java_options = "-Xmx1g -XX:ActiveProcessorCount=2"
    brokers = start_cluster(cluster, 3, java_options, options, has_archive=True, has_kafka=True)
    create_topic(brokers[0], STEADY_TOPIC, ranges=8, **TOPIC_SETTINGS)
    for step, thread_count, interval_seconds in (
        (cycle_topic, 6, 0.7),
        (cycle_group, 2, 0.4),
        (produce_steadily, 1, 0.1),
        (read_and_administer, 1, 3),
        (run_native_clients, 1, 30),
    ):
        arguments = (cluster, step, interval_seconds, itertools.count())
        for _ in range(thread_count):
            threading.Thread(target=repeat_step, args=arguments, daemon=True).start()
    samples_by_id = {broker.id: [] for broker in brokers}
    for sample_index in range(DURATION_SECONDS // SAMPLE_INTERVAL_SECONDS):
        time.sleep(SAMPLE_INTERVAL_SECONDS)
        for broker in brokers:
            shutil.copy(broker.log_path, OUTPUT_DIRECTORY / f"broker-{broker.id}.log")
            if describe_exit(broker):
                return True, describe_exit(broker)
            histogram = read_class_histogram(broker)
            samples_by_id[broker.id].append(histogram)
            path = OUTPUT_DIRECTORY / f"histogram-{broker.id}-{sample_index:03}.json"
            path.write_text(json.dumps(histogram))
            live_bytes = sum(size_bytes for _, size_bytes in histogram.values())
            log_step(f"broker {broker.id} has {live_bytes >> 10} KiB of live objects")
        log_step(f"outcomes: {dict(outcome_counts)}")
    totals = []
    for broker_id, samples in samples_by_id.items():
        growth = compute_hourly_growth(samples)
        totals.append(sum(growth.values()))
        log_step(
            f"broker {broker_id}, bytes per hour: {collections.Counter(growth).most_common(15)}"
        )
    return max(totals) > MAX_GROWTH_BYTES_PER_HOUR, f"the heaps grow by {totals} bytes per hour"


run_scenario(run_soak)
