"""Runs many services, each with its own token and a group of four workers, and checks that each
service gets every record once.

Usage: measure_capacity.py CLUSTER_DIRECTORY [SERVICE_COUNT], after `rangelog cluster up --secure`.
It adds the services' tokens to that cluster's tokens file.
"""

import hashlib
import multiprocessing
import secrets
import ssl
import sys
import threading
import time
import uuid
from collections import Counter
from multiprocessing.synchronize import Barrier
from pathlib import Path

import httpx

import rangelog

DIRECTORY = Path(sys.argv[1])
SERVICE_COUNT = int(sys.argv[2]) if len(sys.argv) > 2 else 600
WORKERS_PER_SERVICE = 4
PROCESS_COUNT = 24
RECORD_COUNT = 30
TIMEOUT = 120
URLS = (DIRECTORY / "http-urls").read_text().split()
CA_FILE = str(DIRECTORY / "security/cert.pem")


def create_tokens(topic: str) -> list[str]:
    tokens = [secrets.token_hex(24) for _ in range(SERVICE_COUNT)]
    with (DIRECTORY / "security/tokens").open("a") as tokens_file:
        for index, token in enumerate(tokens):
            digest = hashlib.sha256(token.encode()).hexdigest()
            tokens_file.write(f"{topic}-{index} sha256:{digest} consume={topic}\n")
    # Brokers reload the file within 2 s.
    time.sleep(3)
    return tokens


def run_worker(worker: rangelog.Worker, group: str, deliveries: list[tuple[str, bytes]]) -> None:
    for batch in worker:
        deliveries.extend((group, record.key) for record in batch.records)
        worker.commit(batch)


def run_services(topic: str, tokens: list[str], joined: Barrier) -> None:
    deliveries: list[tuple[str, bytes]] = []
    for token in tokens:
        group = uuid.uuid4().hex
        for _ in range(WORKERS_PER_SERVICE):
            worker = rangelog.Client(URLS, token=token, ca_file=CA_FILE).join_group(topic, group)
            arguments = (worker, group, deliveries)
            threading.Thread(target=run_worker, args=arguments, daemon=True).start()
    joined.wait(TIMEOUT)
    expected_count, deadline = len(tokens) * RECORD_COUNT, time.monotonic() + TIMEOUT
    while len(set(deliveries)) < expected_count and time.monotonic() < deadline:
        time.sleep(0.1)
    counts = Counter(Counter(deliveries).values())
    assert counts == Counter({1: expected_count}), f"records by delivery count: {counts}"


def main() -> None:
    topic = f"measure-{uuid.uuid4().hex[:8]}"
    admin_token = (DIRECTORY / "security/admin.token").read_text().strip()
    http = httpx.Client(
        headers={"Authorization": f"Bearer {admin_token}"},
        verify=ssl.create_default_context(cafile=CA_FILE),
        timeout=TIMEOUT,
        trust_env=False,
    )

    def print_metrics(step: str) -> None:
        print(f"{step} after {time.monotonic() - start_time:.0f} s")
        prefixes = ("process_cpu", "process_resident", "rangelog_sockets", "rangelog_http")
        for url in URLS:
            lines = http.get(f"{url}/metrics").text.splitlines()
            print(*(line for line in lines if line.startswith(prefixes)), sep="; ")

    http.post(f"{URLS[0]}/v1/topics", json={"name": topic, "ranges": 48}).raise_for_status()
    tokens = create_tokens(topic)
    joined, start_time = multiprocessing.Barrier(PROCESS_COUNT + 1), time.monotonic()
    processes = [
        multiprocessing.Process(target=run_services, args=(topic, tokens[i::PROCESS_COUNT], joined))
        for i in range(PROCESS_COUNT)
    ]
    for process in processes:
        process.start()
    joined.wait(TIMEOUT)
    print_metrics("All workers have joined")
    with rangelog.Client(URLS, token=admin_token, ca_file=CA_FILE) as client:
        producer = client.create_producer(topic)
        for index in range(RECORD_COUNT):
            time.sleep(1)
            if index == RECORD_COUNT - 1:
                print_metrics("Before the last record")
            producer.send(f"parcel-{index}", "sorted")
    for process in processes:
        process.join()
    assert not any(process.exitcode for process in processes), "a service has failed"
    print(f"Each of {SERVICE_COUNT} services got each record once")


if __name__ == "__main__":
    main()
