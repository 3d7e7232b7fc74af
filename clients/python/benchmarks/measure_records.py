"""Measures one process's rates, and the brokers' CPU time per record for each encoding, on Linux.

Usage: measure_records.py CLUSTER_DIRECTORY [RECORD_COUNT], after `rangelog cluster up`.
"""

import json
import random
import re
import ssl
import sys
import time
import uuid
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path

import httpx

import rangelog

DIRECTORY = Path(sys.argv[1])
RECORD_COUNT = int(sys.argv[2]) if len(sys.argv) > 2 else 2_000_000
URL = (DIRECTORY / "http-urls").read_text().split()[0]
IS_SECURE = URL.startswith("https")
TOKEN = (DIRECTORY / "security/admin.token").read_text().strip() if IS_SECURE else None
CA_FILE = str(DIRECTORY / "security/cert.pem") if IS_SECURE else None
IDLE_SECONDS = 3
TOPIC = f"measure-{uuid.uuid4()}"
HTTP = httpx.Client(
    base_url=f"{URL}/v1",
    headers={"Authorization": f"Bearer {TOKEN}"} if TOKEN else None,
    verify=ssl.create_default_context(cafile=CA_FILE),
    timeout=60,
    trust_env=False,
)


def create_event(index: int) -> tuple[bytes, bytes]:
    parcel = f"MF{random.randrange(1 + random.randrange(RECORD_COUNT // 10 + 1)):014d}"
    event = {
        "index": index,
        "parcel": parcel,
        "status": random.choice(["picked-up", "sorted", "in-transit", "delivered"]),
        "time": f"2026-01-31T12:{index // 60_000 % 60:02d}:{index % 60_000 / 1000:06.3f}Z",
        "depot": f"depot-{random.randrange(400)}",
        "position": {name: round(random.uniform(0, 60), 4) for name in ["latitude", "longitude"]},
        "weightGrams": random.randrange(30_000),
        "service": random.choice(["express", "standard"]),
    }
    return parcel.encode(), json.dumps(event).encode()


def read_thread_nanos() -> Counter[str]:
    """Returns the CPU time of each thread of the brokers, by its name and ID."""
    nanos_by_thread: Counter[str] = Counter()
    for pid_file in DIRECTORY.glob("broker-*/pid"):
        for task in Path(f"/proc/{int(pid_file.read_text())}/task").iterdir():
            with suppress(OSError):
                thread = (task / "comm").read_text() + task.name
                nanos_by_thread[thread] = int((task / "schedstat").read_text().split()[0])
    return nanos_by_thread


def sum_nanos_since(start_nanos: Counter[str]) -> Counter[str]:
    """Returns the CPU time by thread name without digits."""
    nanos_by_name: Counter[str] = Counter()
    for thread, nanos in (read_thread_nanos() - start_nanos).items():
        nanos_by_name[re.sub(r"[\d#\n]", "", thread)] += nanos
    return nanos_by_name


def measure_operation(name: str, sum_indexes: Callable[[], int]) -> None:
    """Subtracts what the brokers use while idle, and the JIT compiler."""
    start_nanos = read_thread_nanos()
    time.sleep(IDLE_SECONDS)
    idle_nanos = sum_nanos_since(start_nanos)
    start_nanos, start_time, start_cpu = read_thread_nanos(), time.monotonic(), time.process_time()
    index_sum = sum_indexes()
    seconds = time.monotonic() - start_time
    client_nanos = (time.process_time() - start_cpu) * 1e9
    nanos = sum_nanos_since(start_nanos)
    nanos.subtract({thread: int(n * seconds / IDLE_SECONDS) for thread, n in idle_nanos.items()})
    del nanos["C CompilerThre"]
    assert index_sum == sum(range(RECORD_COUNT)), f"{name} missed or repeated records"
    parts = ", ".join(f"{thread} {n / RECORD_COUNT:.0f}" for thread, n in nanos.most_common(6))
    print(
        f"{name}: {RECORD_COUNT / seconds:,.0f}/s; client {client_nanos / RECORD_COUNT:.0f} ns;",
        f"brokers {nanos.total() / RECORD_COUNT:.0f} ns ({parts})",
    )


def produce_events(events: list[tuple[bytes, bytes]]) -> int:
    with rangelog.Client(URL, token=TOKEN, ca_file=CA_FILE) as client:
        producer = client.create_producer(TOPIC)
        for key, value in events:
            producer.send(key, value)
    return sum(range(len(events)))


def read_with_client(read_index: Callable[[bytes], int], compression: bool = False) -> int:
    with rangelog.Client(URL, token=TOKEN, ca_file=CA_FILE, compression=compression) as client:
        consumer = client.create_consumer(TOPIC, stop_at_end=True)
        return sum(read_index(record.value) for batch in consumer for record in batch.records)


def slice_index(value: bytes) -> int:
    return int(value[len('{"index":') : value.index(b",")])


def parse_index(value: bytes | str) -> int:
    return int(json.loads(value)["index"])


def read_json(max_bytes: int, embeds_values: bool = False) -> int:
    query = {"untilEnd": "true", "valueJson": str(embeds_values), "maxBytes": str(max_bytes)}
    index_sum = 0
    while True:
        path, headers = f"/topics/{TOPIC}/records", {"Accept-Encoding": "identity"}
        page = HTTP.get(path, params=query, headers=headers).json()
        for record in page["records"]:
            index_sum += (
                record["valueJson"]["index"] if embeds_values else parse_index(record["value"])
            )
        if page["atEnd"]:
            return index_sum
        query["cursor"] = page["cursor"]


def main() -> None:
    events = list(map(create_event, range(RECORD_COUNT)))
    print(f"{sum(len(key + value) for key, value in events) / RECORD_COUNT:.0f} bytes per record")
    HTTP.post("/topics", json={"name": TOPIC, "ranges": 48, "autoscale": False}).raise_for_status()
    measure_operation("Produce", partial(produce_events, events))
    del events
    for _ in range(3):
        measure_operation("MessagePack", partial(read_with_client, slice_index))
        measure_operation("MessagePack, json.loads", partial(read_with_client, parse_index))
        measure_operation("MessagePack, gzip", partial(read_with_client, slice_index, True))
        measure_operation("JSON, 256 KiB", partial(read_json, 256 << 10))
        measure_operation("JSON", partial(read_json, 2 << 20))
        measure_operation("JSON, valueJson", partial(read_json, 2 << 20, True))
    HTTP.delete(f"/topics/{TOPIC}").raise_for_status()


if __name__ == "__main__":
    main()
