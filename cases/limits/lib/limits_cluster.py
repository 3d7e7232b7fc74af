"""Adds heap settings, archives, process measurements and exit checks to the cluster of history/lib/scenario.py."""
import collections
import re
import resource
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).absolute().parent / "../../history/lib"))
from scenario import *
from cluster import poll_until

KAFKA_PORT = 9400
HTTP_PORT = 8400


def start_cluster(
    cluster, broker_count, java_options="", broker_options=(), has_archive=False, has_kafka=False
):
    """Returns the brokers once the health is ok.

    java_options is one text, or a list with one for each broker. Each JVM sees 4 processors unless it overrides that.
    """
    options = list(broker_options)
    if has_archive:
        (cluster.directory / "archive").mkdir(exist_ok=True)
        options.append(f"--archive=file://{cluster.directory / 'archive'}")

    def prepare_broker(broker):
        broker.options = options + (
            [f"--kafka-listen={broker.host.ip}:{KAFKA_PORT}"] if has_kafka else []
        )
        own_options = java_options if isinstance(java_options, str) else java_options[broker.id]
        broker.environment["RANGELOG_JAVA_OPTIONS"] = f"-XX:ActiveProcessorCount=4 {own_options}"

    return cluster.add_brokers(broker_count, prepare_broker)


def create_topic(broker, name, **fields):
    status, body = broker.send_request("POST", "/v1/topics", {"name": name, **fields}, 40)
    assert status == 201, f"creation of topic {name} returned {status}: {body}"


def describe_exit(broker):
    """Returns None while the broker runs, else its exit code and the line of its log that names the error."""
    exit_code = broker.process.poll()
    if exit_code is None:
        return None
    lines = [
        line
        for line in broker.log_path.read_text(errors="replace").splitlines()
        if re.search(r"\w+(Error|Exception)\b", line)
    ]
    fatal_lines = [line for line in lines if "Error" in line] or lines or [""]
    return f"broker {broker.id} exited with code {exit_code}: {fatal_lines[-1].strip()[:200]}"


def list_exits(cluster):
    return [description for description in map(describe_exit, cluster.brokers) if description]


def read_peak_resident_mebibytes(broker):
    match = re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{broker.process.pid}/status").read_text())
    return int(match.group(1)) >> 10 if match else 0


def read_class_histogram(broker):
    """Returns the instance count and the bytes of each class with live objects, after a full collection."""
    jcmd_path = Path(broker.get_jvm_command("1g")[0]).with_name("jcmd")
    text = subprocess.run(
        [*broker.host.prefix, jcmd_path, str(broker.process.pid), "GC.class_histogram"],
        capture_output=True,
        text=True,
        timeout=60,
    ).stdout
    rows = re.findall(r"^\s*\d+:\s+(\d+)\s+(\d+)\s+(\S+)", text, re.MULTILINE)
    assert rows, f"jcmd returned no histogram: {text[:200]}"
    return {name: (int(count), int(size_bytes)) for count, size_bytes, name in rows}


def accepts_record(broker, topic):
    return (
        broker.send_request(
            "POST", f"/v1/topics/{topic}/records", '{"key": "k", "value": "v"}', 10
        )[0]
        == 200
    )


def start_load(cluster, mode, topic, **options):
    """Starts LimitsLoad.java, whose header describes the options."""
    command = [
        *get_java_command(Path(__file__).with_name("LimitsLoad.java")),
        cluster.get_bootstrap(),
        mode,
        topic,
    ]
    command[1:1] = ["-XX:ActiveProcessorCount=3"]
    return start_client(
        cluster,
        command + [f"{name}={value}" for name, value in options.items()],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
    )


def wait_for_load(cluster, process):
    """Returns the last line of the output. Ends the load if a broker exits."""
    while True:
        try:
            output = process.communicate(timeout=1)[0]
            break
        except subprocess.TimeoutExpired:
            if list_exits(cluster):
                process.kill()
    result = (
        (output.strip().splitlines() or [""])[-1]
        if process.returncode == 0
        else f"exit code {process.returncode}: {output[-400:]}"
    )
    log_step(result)
    return result


def run_load(cluster, mode, topic, **options):
    return wait_for_load(cluster, start_load(cluster, mode, topic, **options))


def produce_records(cluster, topic, **options):
    result = run_load(cluster, "produce", topic, **options)
    assert result.startswith("produced"), f"the producer failed: {result}; {list_exits(cluster)}"


def wait_until_released(broker, topic, timeout_seconds=120):
    """Waits until the archive holds the only copy of all but the last 4 KiB of the topic."""

    def is_released():
        description = broker.send_request("GET", f"/v1/topics/{topic}")[1]
        assert broker.process.poll() is None, describe_exit(broker)
        return description.get("archivedBytes", 0) > 0 and description.get("localBytes", 0) < 4096

    wait_until(f"topic {topic} is released", is_released, timeout_seconds, 1)


def raise_descriptor_limit():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def fetch_status(broker, path, body=None, timeout_seconds=80):
    """Sends a GET, or a POST if there is a body, and discards the response. Returns its status, or 0 without one."""
    head = (
        f"{'GET' if body is None else 'POST'} {path} HTTP/1.1\r\nHost: {broker.host.ip}\r\n"
        f"Content-Length: {len(body or '')}\r\nConnection: close\r\n\r\n"
    )
    try:
        with socket.create_connection((broker.host.ip, HTTP_PORT), timeout_seconds) as connection:
            connection.sendall((head + (body or "")).encode())
            first_bytes = connection.recv(4096)
            while connection.recv(1 << 17):
                pass
            return int(first_bytes.split()[1]) if first_bytes else 0
    except OSError:
        return 0


def run_polls(cluster, broker, paths, polls_per_second):
    """Starts one poll for each path until a broker exits. Returns the count of each status."""
    futures = []
    with ThreadPoolExecutor(len(paths)) as executor:
        while len(futures) < len(paths) and not list_exits(cluster):
            futures.append(executor.submit(fetch_status, broker, paths[len(futures)]))
            time.sleep(1 / polls_per_second)
    time.sleep(2)
    return dict(collections.Counter(future.result() for future in futures))


def get_cursor(broker, topic, start):
    return broker.send_request("GET", f"/v1/topics/{topic}/cursor?from={start}", None, 30)[1][
        "cursor"
    ]


def split_cursor(broker, cursor, slice_count):
    return broker.send_request(
        "POST", "/v1/cursors/split", {"cursor": cursor, "count": slice_count}, 30
    )[1]["cursors"]


def merge_cursors(broker, cursors):
    return broker.send_request("POST", "/v1/cursors/merge", {"cursors": cursors}, 30)[1]["cursor"]


def select_alternate_slices(broker, cursor, interval_count):
    """Returns the cursor for every second one of 2 * interval_count slices. interval_count is a multiple of 512."""
    parts = split_cursor(broker, cursor, interval_count // 512)
    return merge_cursors(
        broker, [merge_cursors(broker, split_cursor(broker, part, 1024)[::2]) for part in parts]
    )


def judge_recovery(cluster, broker, topic, load_description, timeout_seconds=60):
    """Returns the result of a scenario whose load has ended: the broker must run, and accept a record within timeout_seconds."""
    is_recovered = poll_until(
        lambda: list_exits(cluster) or accepts_record(broker, topic), timeout_seconds
    )
    if list_exits(cluster):
        return True, f"{load_description}; {describe_exit(broker)}"
    if not is_recovered:
        return True, f"{load_description}; the broker accepts no record {timeout_seconds} s later"
    return (
        False,
        f"{load_description}; peak resident size {read_peak_resident_mebibytes(broker)} MiB",
    )
