"""Shared steps of the upgrade cases. Importing this module moves the script into a new network namespace."""
import json
import os  # noqa: F401
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "history/lib"))
from scenario import *
from cluster import poll_until, start_brokers  # noqa: F401

SMALL_JVM_OPTIONS = "-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2"


def create_preparer(launcher=None, options=()):
    """Returns the prepare_broker argument of Cluster.add_brokers."""

    def prepare_broker(broker):
        broker.environment["RANGELOG_JAVA_OPTIONS"] = SMALL_JVM_OPTIONS
        broker.launcher = launcher or RANGELOG
        broker.options = [f"--fsync-delay-file={broker.directory}/delay", *options]
        set_fsync_delay(broker, "0ms")

    return prepare_broker


def set_fsync_delay(broker, delay):
    (broker.directory / "delay.new").write_text(delay)
    (broker.directory / "delay.new").rename(broker.directory / "delay")


def run_cli(launcher, bootstrap, *arguments, stdin="", timeout_seconds=120):
    """Returns the CompletedProcess, whose returncode is None if timeout_seconds have passed."""
    command = [launcher, *map(str, arguments), "--bootstrap", bootstrap]
    try:
        result = subprocess.run(
            command, input=stdin, capture_output=True, text=True, timeout=timeout_seconds
        )
    except subprocess.TimeoutExpired as error:
        result = subprocess.CompletedProcess(
            command, None, (error.stdout or b"").decode(), (error.stderr or b"").decode()
        )
    output = (
        f"{len(result.stdout.splitlines())} lines\n"
        if arguments[0] == "consume"
        else result.stdout[-2500:]
    )
    prefix = "rangelog" if launcher == RANGELOG else f"rangelog ({Path(launcher).parents[1].name})"
    log_step(
        f"{prefix} {' '.join(map(str, arguments))}: exit code {result.returncode}\n{output}{result.stderr[-600:]}"
    )
    return result


def require_success(cluster, *arguments):
    result = cluster.run_command(*arguments)
    assert (
        result.returncode == 0
    ), f"rangelog {' '.join(map(str, arguments))} exited with {result.returncode}"
    return result


def stop_gracefully(broker):
    log_step(f"terminate {broker.id}")
    process, broker.process = broker.process, None
    process.terminate()
    process.wait(60)


def restart_by_script(cluster, broker, launcher=None):
    """Runs the script of docs/operate/upgrades.md for one broker."""
    require_success(cluster, "broker", "drain", broker.id, "--wait", "60s")
    require_success(cluster, "broker", "safe-to-stop", broker.id, "--wait", "60s")
    stop_gracefully(broker)
    broker.launcher = launcher or broker.launcher
    broker.start_process()
    require_success(cluster, "broker", "activate", broker.id)
    wait_until(f"broker {broker.id} is ready", broker.is_ready, 60)


def create_topic(broker, name, **settings):
    status, body = broker.send_request("POST", "/v1/topics", {"name": name, **settings}, 30)
    assert status == 201, f"creation of {name} returned status {status}: {body}"


def send_records(broker, topic, sequences, producer_id="scanner", timeout_seconds=30):
    """Sends the record with value N and key N % 50 under each sequence N. Returns the status and the body."""
    lines = [
        json.dumps({"key": f"parcel-{sequence % 50}", "value": str(sequence), "sequence": sequence})
        for sequence in sequences
    ]
    return broker.send_request(
        "POST",
        f"/v1/topics/{topic}/records?producerId={producer_id}",
        "\n".join(lines),
        timeout_seconds,
    )


def produce_records(broker, topic, sequences, producer_id="scanner"):
    status, body = send_records(broker, topic, sequences, producer_id)
    assert status == 200, f"produce to {topic} returned status {status}: {body}"
    return body


def read_values(broker, topic, cursor=None, timeout_seconds=20):
    """Reads to the end, past each DATA_LOST. Returns the values, the error codes and the last cursor.

    The last error code is READ_TIMEOUT if the end was not reached within timeout_seconds.
    """
    values, error_codes, deadline = [], [], time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        path = f"/v1/topics/{topic}/records?untilEnd&timeout=2s" + (
            f"&cursor={cursor}" if cursor else ""
        )
        status, body = broker.send_request("GET", path, None, 6)
        if status == 200:
            values += [int(record["value"]) for record in body["records"]]
            cursor = body["cursor"]
            if body.get("atEnd"):
                return values, error_codes, cursor
        elif "resumeCursor" in body:
            error_codes.append(body["code"])
            cursor = body["resumeCursor"]
        elif body.get("code") not in ("TIMEOUT", "NO_RESPONSE", "OVERLOADED", "UNAVAILABLE"):
            return values, error_codes + [body.get("code")], cursor
        else:
            time.sleep(0.3)
    return values, error_codes + ["READ_TIMEOUT"], cursor


def get_health(broker):
    return broker.send_request("GET", "/v1/health", None, 15)[1]


def describe_topic(broker, topic):
    return broker.send_request("GET", f"/v1/topics/{topic}", None, 15)[1]


def form_cluster(cluster, broker_count, launcher, prepare_broker=lambda broker: None):
    """Forms a cluster of the release of launcher, with that release's own `cluster init`."""
    brokers = cluster.create_brokers(broker_count)
    for broker in brokers:
        create_preparer(launcher)(broker)
        prepare_broker(broker)
    start_brokers(*brokers)
    assert (
        run_cli(launcher, brokers[0].seeds, "cluster", "init").returncode == 0
    ), "cluster init failed"
    cluster.wait_until_healthy()
    return brokers


def format_lines(sequences):
    """Returns the input of `rangelog produce` for the records of send_records."""
    return "".join(
        json.dumps({"key": f"parcel-{sequence % 50}", "value": str(sequence)}) + "\n"
        for sequence in sequences
    )


def parse_values(result):
    """Returns the values that `rangelog consume` has printed."""
    return [int(json.loads(line)["value"]) for line in result.stdout.splitlines()]
