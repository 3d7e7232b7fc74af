"""Runs many services, each with its own token and a group of four HTTP workers, and checks that
each service gets every record once. Any refusal or expired session fails the run.

Usage: measure_capacity.py CLUSTER_DIRECTORY [SERVICE_COUNT], after `rangelog cluster up --secure`.
It adds the services' tokens to that cluster's tokens file. The workers send the requests of the
Python client from coroutines, because one machine cannot run thousands of its threads in time.
"""

import asyncio
import hashlib
import json
import secrets
import ssl
import sys
import time
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

DIRECTORY = Path(sys.argv[1])
SERVICE_COUNT = int(sys.argv[2]) if len(sys.argv) > 2 else 600
WORKERS_PER_SERVICE = 4
RECORD_COUNT = 30
URLS = [urlsplit(url) for url in (DIRECTORY / "http-urls").read_text().split()]
TLS_CONTEXT = ssl.create_default_context(cafile=DIRECTORY / "security/cert.pem")
TOPIC = f"measure-{secrets.token_hex(4)}"


class Connection:
    def __init__(self, broker_index: int, token: str) -> None:
        self.url = URLS[broker_index % len(URLS)]
        self.token = token
        self.streams: tuple[asyncio.StreamReader, asyncio.StreamWriter] | None = None

    async def send_request(self, method: str, path: str, body: str = "") -> bytes:
        self.streams = self.streams or await asyncio.open_connection(
            self.url.hostname, self.url.port, ssl=TLS_CONTEXT
        )
        reader, writer = self.streams
        headers = f"Authorization: Bearer {self.token}\r\nContent-Length: {len(body)}"
        writer.write(f"{method} {path} HTTP/1.1\r\n{headers}\r\n\r\n{body}".encode())
        head = await reader.readuntil(b"\r\n\r\n")
        content = await reader.readexactly(int(head.split(b"content-length:")[1].split()[0]))
        assert head.startswith(b"HTTP/1.1 20"), f"{method} {path}: {content!r}"
        return content

    async def post_json(self, path: str, **fields: Any) -> Any:
        return json.loads(
            await self.send_request("POST", path, json.dumps(fields) if fields else "")
        )


def create_tokens() -> list[str]:
    tokens = [secrets.token_hex(24) for _ in range(SERVICE_COUNT)]
    with (DIRECTORY / "security/tokens").open("a") as tokens_file:
        for index, token in enumerate(tokens):
            digest = hashlib.sha256(token.encode()).hexdigest()
            tokens_file.write(f"{TOPIC}-{index} sha256:{digest} consume={TOPIC}\n")
    return tokens


async def send_heartbeats(connection: Connection, worker_path: str) -> None:
    while True:
        await asyncio.sleep(1)
        await connection.post_json(f"{worker_path}/heartbeat")


async def process_batches(
    connection: Connection, worker_path: str, deliveries: list[tuple[int, float]]
) -> None:
    """Adds the index and the delay of each record to `deliveries`."""
    while True:
        batch = await connection.post_json(f"{worker_path}/poll?timeout=5s")
        for record in batch["records"]:
            deliveries.append((int(record["key"]), time.monotonic() - float(record["value"])))
        if batch["records"]:
            await connection.post_json(f"{worker_path}/commit", batchId=batch["batchId"])


async def print_metrics() -> None:
    prefixes = ("process_cpu", "process_resident", "rangelog_sockets", "rangelog_http")
    for broker_index in range(len(URLS)):
        text = (await Connection(broker_index, "").send_request("GET", "/metrics")).decode()
        print(*(line for line in text.splitlines() if line.startswith(prefixes)), sep="; ")


async def main() -> None:
    admin = Connection(0, (DIRECTORY / "security/admin.token").read_text().strip())
    await admin.post_json("/v1/topics", name=TOPIC, ranges=48)
    deliveries_by_token: dict[str, list[tuple[int, float]]] = {t: [] for t in create_tokens()}
    # Brokers reload the tokens file within 2 s.
    await asyncio.sleep(3)
    async with asyncio.TaskGroup() as task_group:
        tasks = []
        for service_index, (token, deliveries) in enumerate(deliveries_by_token.items()):
            path = f"/v1/topics/{TOPIC}/groups/{TOPIC}-{service_index}/workers"
            # Each token uses every broker.
            for broker_index in range(service_index, service_index + WORKERS_PER_SERVICE):
                first, second = Connection(broker_index, token), Connection(broker_index, token)
                worker = await first.post_json(path, name=f"{broker_index}", sessionTimeout="3s")
                worker_path = f"{path}/{worker['workerId']}"
                tasks.append(
                    task_group.create_task(process_batches(first, worker_path, deliveries))
                )
                tasks.append(task_group.create_task(send_heartbeats(second, worker_path)))
        await print_metrics()
        admin = Connection(0, admin.token)
        for index in range(RECORD_COUNT):
            await asyncio.sleep(1)
            path = f"/v1/topics/{TOPIC}/records"
            await admin.post_json(path, key=str(index), value=str(time.monotonic()))
        await print_metrics()
        await asyncio.sleep(5)
        for task in tasks:
            task.cancel()

    for deliveries in deliveries_by_token.values():
        assert sorted(index for index, _ in deliveries) == list(range(RECORD_COUNT)), deliveries
    delays = sorted(delay for deliveries in deliveries_by_token.values() for _, delay in deliveries)
    print(f"{len(delays)} exact deliveries; p99 {delays[len(delays) * 99 // 100]:.3f} s")


if __name__ == "__main__":
    asyncio.run(main())
