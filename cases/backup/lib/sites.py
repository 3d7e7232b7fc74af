"""Several clusters in one scenario, for restores from an archive and from data directories."""
import itertools
import json
import os  # noqa: F401
import re
import shutil  # noqa: F401
import sys
import time
import urllib.parse
from datetime import datetime, timezone
from pathlib import Path

sys.path.insert(0, str(Path(__file__).absolute().parent / "../../history/lib"))
from scenario import *
from cluster import Broker, poll_until, run_command, start_brokers  # noqa: F401

HOST_INDEXES = itertools.count()
MAX_AGE_SECONDS = 10


def create_archive(cluster, name="archive"):
    """Returns the directory and its URI."""
    directory = cluster.directory / name
    directory.mkdir()
    return directory, f"file://{directory}"


def format_time(unix_seconds):
    return datetime.fromtimestamp(unix_seconds, timezone.utc).isoformat().replace("+00:00", "Z")


def parse_restore_time(restore_result):
    """Returns the Unix time before which the restore claims to have every acknowledged record."""
    text = re.search(r"acknowledged before (\S+?)Z", restore_result.stderr).group(1)
    return datetime.fromisoformat(text[:26] + "+00:00").timestamp()


def get_last_line(text):
    return (text.strip().splitlines() or [""])[-1]


def select_latest_branch(restore_result):
    """Returns the option for the branch with the latest point, or None if the error lists no branches."""
    branches = re.findall(r"--branch (-?\d+) \(until (\S+)\)", restore_result.stderr)
    return f"--branch={max(branches, key=lambda branch: branch[1])[0]}" if branches else None


class Site:
    """The brokers of one cluster, on hosts of their own. run_scenario kills them at the end."""

    def __init__(self, cluster, name, broker_count, *options):
        self.name = name
        hosts = [Host(next(HOST_INDEXES)) for _ in range(broker_count)]
        seeds = ",".join(f"{host.ip}:7400" for host in hosts[:3])
        self.brokers = [
            Broker(cluster.directory / f"{name}-{index}", index, host, seeds, list(options))
            for index, host in enumerate(hosts)
        ]
        for broker in self.brokers:
            broker.environment["RANGELOG_JAVA_OPTIONS"] = "-XX:ActiveProcessorCount=2"
        cluster.brokers += self.brokers
        self.cluster_id = None

    def form_cluster(self):
        start_brokers(*self.brokers)
        result = run_command("cluster", "init", "--bootstrap", self.brokers[0].seeds)
        assert (
            result.returncode == 0
        ), f"cluster init of {self.name} exited with {result.returncode}"
        self.wait_until_healthy()
        self.cluster_id = self.require_response("GET", "/v1/cluster")["clusterId"]
        return self

    def list_running_brokers(self):
        return [broker for broker in self.brokers if broker.is_running()]

    def get_bootstrap(self):
        return ",".join(broker.address for broker in self.list_running_brokers())

    def run_command(self, *arguments, stdin=""):
        return run_command(*arguments, "--bootstrap", self.get_bootstrap(), stdin=stdin)

    def require_command(self, *arguments):
        result = self.run_command(*arguments)
        assert (
            result.returncode == 0
        ), f"rangelog {arguments} exited with {result.returncode}: {get_last_line(result.stderr)}"
        return result

    def send_request(self, method, path, body=None, timeout_seconds=35):
        return self.list_running_brokers()[0].send_request(method, path, body, timeout_seconds)

    def require_response(self, method, path, body=None):
        status, response = self.send_request(method, path, body)
        assert (
            200 <= status < 300
        ), f"{method} {path} on {self.name} returned status {status}: {response}"
        return response

    def get_health(self):
        return self.send_request("GET", "/v1/health", timeout_seconds=10)[1]

    def is_healthy(self):
        return (
            all(broker.is_ready() for broker in self.list_running_brokers())
            and self.get_health().get("health") == "ok"
        )

    def wait_until_healthy(self, timeout_seconds=90):
        wait_until(f"the health of {self.name} is ok", self.is_healthy, timeout_seconds, 0.5)

    def has_backup_since(self, unix_seconds):
        """Returns whether the health is ok, and restorePointAgeSeconds covers the records acknowledged before unix_seconds."""
        request_time = time.time()
        health = self.get_health()
        age_seconds = health.get("restorePointAgeSeconds")
        return (
            health.get("health") == "ok"
            and age_seconds is not None
            and age_seconds < min(MAX_AGE_SECONDS, request_time - unix_seconds - 1)
        )

    def wait_for_backup(self, timeout_seconds=60):
        start_time = time.time()
        wait_until(
            f"{self.name} reports a backup of all its records",
            lambda: self.has_backup_since(start_time),
            timeout_seconds,
            0.5,
        )

    def stop_brokers(self):
        """Stops all brokers gracefully."""
        brokers = self.list_running_brokers()
        for broker in brokers:
            broker.process.terminate()
        for broker in brokers:
            broker.process.wait()
            broker.process = None

    def kill_brokers(self):
        for broker in self.brokers:
            broker.kill_process()

    def start_brokers(self):
        start_brokers(*[broker for broker in self.brokers if broker.process is None])

    def restore_latest_branch(self, archive_uri, *options):
        """Runs `cluster restore --from`, and repeats it with --branch if its error asks for that. Returns the last result."""
        result = self.run_command("cluster", "restore", "--from", archive_uri, *options)
        branch_option = select_latest_branch(result)
        return (
            self.run_command("cluster", "restore", "--from", archive_uri, *options, branch_option)
            if branch_option
            else result
        )

    def create_topic(self, topic, **settings):
        self.require_response("POST", "/v1/topics", {"name": topic, **settings})

    def describe_topic(self, topic):
        return self.require_response("GET", f"/v1/topics/{topic}")

    def produce_records(self, topic, sequences, producer_id="scanner"):
        """Sends one record per sequence, whose value is that sequence. Returns the response."""
        body = "".join(
            json.dumps(
                {"key": f"parcel-{sequence % 50}", "value": str(sequence), "sequence": sequence}
            )
            + "\n"
            for sequence in sequences
        )
        return self.require_response(
            "POST", f"/v1/topics/{topic}/records?producerId={producer_id}", body
        )

    def read_records(self, topic, cursor=None, timeout_seconds=30):
        """Reads to the end, and continues after DATA_LOST. Returns the records, the error codes and the last cursor."""
        records, error_codes, end = [], [], None
        deadline = time.monotonic() + timeout_seconds
        while time.monotonic() < deadline:
            parameters = {
                "timeout": "3s",
                "maxBytes": 4 << 20,
                **({"cursor": cursor} if cursor else {}),
                **({"end": end} if end else {"untilEnd": "true"}),
            }
            status, response = self.send_request(
                "GET",
                f"/v1/topics/{topic}/records?{urllib.parse.urlencode(parameters)}",
                timeout_seconds=max(5, deadline - time.monotonic()),
            )
            if status == 200:
                records += response["records"]
                cursor, end = response["cursor"], response.get("end")
                if response.get("atEnd"):
                    return records, error_codes, cursor
            elif response.get("code") == "DATA_LOST":
                error_codes.append("DATA_LOST")
                cursor = response["resumeCursor"]
            elif status not in (0, 503, 504) or response.get("code") == "ARCHIVE_DAMAGED":
                log_step(f"the read of {topic} on {self.name} failed: {response}")
                return records, [*error_codes, response.get("code")], cursor
        return records, [*error_codes, "TIMEOUT"], cursor

    def read_sequences(self, topic, **options):
        """Returns the sorted values of produce_records, and the error codes."""
        records, error_codes, _ = self.read_records(topic, **options)
        return sorted(int(record["value"]) for record in records), error_codes
