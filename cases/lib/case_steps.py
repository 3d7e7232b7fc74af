"""The cases' steps and verdicts, on the broker processes of audit/schedules/cluster.py.

A schedule fails as soon as a broker exits. A case may expect that, and checks it by itself.
"""

import concurrent.futures
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

CHECKOUT = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(CHECKOUT / "audit/schedules"))
import cluster as harness
from cluster import RANGELOG, log_step, poll_until, run_shell  # noqa: F401
from stored_text import list_offsets, read_content


class SetupError(Exception):
    """A step before the checked one has failed."""


def wait_until(description, condition, timeout_seconds=120, interval_seconds=0.25):
    return harness.wait_until(description, condition, timeout_seconds, interval_seconds)


def require_success(result):
    if result.returncode:
        raise SetupError(f"{result.args} exited with {result.returncode}")
    return result


def map_concurrently(function, items):
    with concurrent.futures.ThreadPoolExecutor(max(1, len(items))) as pool:
        return dict(zip(items, pool.map(function, items)))


def create_values(topic, producer_id, first_sequence, count):
    return [
        f"{topic}/{producer_id}/{sequence}."
        for sequence in range(first_sequence, first_sequence + count)
    ]


def damage_value(path, value, byte_count):
    """Flips one bit in each of byte_count consecutive bytes of value, or of its page."""
    offset = list_offsets(path.read_bytes(), value.encode())[0]
    for index in range(byte_count):
        harness.flip_bit(path, offset + index)


class Broker(harness.Broker):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.environment[
            "RANGELOG_JAVA_OPTIONS"
        ] = "-XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1 -XX:-AlwaysPreTouch"

    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def has_started(self):
        """A broker that has started is not ready while any shard is unavailable."""
        return self.send_request("GET", "/readyz")[1].get("text", "starting").strip() != "starting"

    def damage_shard_log(self, original_bytes, damaged_bytes):
        paths = self.data_directory.glob("state-raft-shard-*")
        (path,) = [path for path in paths if original_bytes in path.read_bytes()]
        path.write_bytes(path.read_bytes().replace(original_bytes, damaged_bytes, 1))

    def count_stored_values(self, values):
        """Returns how many of values occur in the data files or the write-ahead log."""
        paths = [*self.data_directory.glob("stream-*"), *self.data_directory.glob("wal-*")]
        content = b"".join(map(read_content, paths))
        return sum(value.encode() in content for value in values)

    def list_data_files(self, value):
        paths = self.data_directory.glob("stream-*.data")
        return [path for path in paths if value.encode() in read_content(path)]

    def list_log_lines(self, text):
        return [line for line in self.log_path.read_text().splitlines() if text in line]

    def require_response(self, method, path, body=None):
        status, response = self.send_request(method, path, body, 40)
        if status not in (200, 201):
            raise SetupError(f"{method} {path}: status {status}, {response}")
        return response


class Cluster(harness.Cluster):
    broker_class = Broker

    def form_cluster(self, broker_count, prepare_broker=lambda broker: None):
        brokers = self.create_brokers(broker_count)
        for broker in brokers:
            prepare_broker(broker)
        self.start_brokers(*brokers)
        result = harness.run_command(
            "cluster", "init", "--timeout=90s", "--bootstrap", brokers[0].address
        )
        self.broker_options.append(f"--cluster-id={require_success(result).stdout.strip()}")
        self.wait_until_healthy()
        if broker_count > 3:
            # The shards move to the later brokers a second after these have registered.
            time.sleep(6)
            self.wait_until_healthy()
        return brokers

    def start_brokers(self, *brokers):
        log_step(f"start {[broker.id for broker in brokers]}")
        for broker in brokers:
            broker.start_process()
        wait_until(
            "the brokers listen",
            lambda: all(
                not broker.is_running() or broker.send_request("GET", "/healthz")[0]
                for broker in brokers
            ),
            interval_seconds=0.05,
        )

    def stop_brokers(self, *brokers, signal_number=signal.SIGTERM):
        log_step(f"send {signal_number.name} to {[broker.id for broker in brokers]}")
        running = [broker for broker in brokers if broker.is_running()]
        for broker in running:
            broker.process.send_signal(signal_number)
        for broker in running:
            broker.process.wait(60)
        for broker in brokers:
            broker.process = None

    def kill_brokers(self, *brokers):
        self.stop_brokers(*brokers, signal_number=signal.SIGKILL)

    def list_running_brokers(self):
        return [broker for broker in self.brokers if broker.is_running()]

    def get_broker(self):
        return self.list_running_brokers()[0]

    def require_command(self, *arguments, **options):
        return require_success(self.run_command(*arguments, **options))

    def start_command(self, *arguments, **options):
        command = [RANGELOG, *arguments, "--bootstrap", self.get_bootstrap()]
        self.client_processes.append(subprocess.Popen(command, **options))
        return self.client_processes[-1]

    def accept_loss(self, broker):
        return self.run_command("broker", "declare-lost", str(broker.id), "--accept-data-loss")

    def get_health(self):
        return self.get_broker().send_request("GET", "/v1/health", None, 20)[1]

    def is_healthy(self):
        return (
            all(broker.has_started() for broker in self.list_running_brokers())
            and self.get_health().get("health") == "ok"
        )

    def wait_until_healthy(self, timeout_seconds=120):
        wait_until("health is ok", self.is_healthy, timeout_seconds)

    def get_shard_members(self):
        """Returns the sorted broker IDs of each shard's members, by shard number."""
        status = json.loads(self.require_command("cluster", "status", "--json").stdout)
        return {shard["shard"]: sorted(shard["members"]) for shard in status["shards"]}

    def create_topic(self, name, **settings):
        """Creates a topic, by default with one range and no autoscaling. Returns its shard number."""
        body = self.get_broker().require_response(
            "POST", "/v1/topics", {"name": name, "ranges": 1, "autoscale": False, **settings}
        )
        return int(body["id"][:2], 16)

    def move_range(self, topic, *replicas):
        """Closes the stream of one range. The first of replicas leads its successor."""
        if replicas:
            self.require_command(
                "topic", "handoff", topic, "--to", ",".join(str(broker.id) for broker in replicas)
            )
        else:
            self.get_broker().require_response("POST", f"/v1/topics/{topic}/handoff", {"count": 1})

    def produce_records(
        self, topic, producer_id, first_sequence, count, timeout_seconds=40, broker=None
    ):
        """Sends the values of create_values, and returns the status and the body."""
        values = create_values(topic, producer_id, first_sequence, count)
        lines = "\n".join(
            json.dumps({"key": f"key-{sequence % 64}", "value": value})
            for sequence, value in enumerate(values, first_sequence)
        )
        return (broker or self.get_broker()).send_request(
            "POST",
            f"/v1/topics/{topic}/records?producerId={producer_id}&firstSequence={first_sequence}",
            lines,
            timeout_seconds,
        )

    def require_records(self, topic, producer_id, first_sequence, count, broker=None):
        """Returns the values, once all are acknowledged."""
        for _ in range(3):
            status, body = self.produce_records(
                topic, producer_id, first_sequence, count, broker=broker
            )
            if status == 200:
                return create_values(topic, producer_id, first_sequence, count)
        raise SetupError(f"cannot produce to {topic}: {body}")

    def read_values(self, topic, cursor=None, timeout_seconds=20, broker=None, start="earliest"):
        """Returns the values up to the end, the error codes, and the last cursor."""
        values, error_codes = [], []
        for _ in range(1000):
            query = f"cursor={cursor}" if cursor else f"from={start}"
            status, body = (broker or self.get_broker()).send_request(
                "GET", f"/v1/topics/{topic}/records?{query}&untilEnd", None, timeout_seconds
            )
            if status == 200:
                values += [record["value"] for record in body["records"]]
                cursor = body["cursor"]
                if body.get("atEnd"):
                    break
                if not body["records"]:
                    error_codes.append("EMPTY_POLL")
                    if error_codes.count("EMPTY_POLL") == 2:
                        break
                continue
            error_codes.append(body.get("code"))
            if "resumeCursor" not in body:
                break
            cursor = body["resumeCursor"]
        return values, error_codes, cursor

    def kill_processes(self):
        for process in self.client_processes:
            process.kill()
            process.wait()
        self.kill_brokers(*self.brokers)


def run_scenario(scenario):
    """Runs scenario(cluster, is_control), which returns a violation or None, and exits."""
    if "SCENARIO_IN_NAMESPACE" not in os.environ:
        # The build may need the network, which the new namespace lacks.
        if subprocess.run([RANGELOG, "--version"]).returncode:
            print("SETUP FAILED: bin/rangelog does not start")
            sys.exit(2)
        os.environ["SCENARIO_IN_NAMESPACE"] = "1"
        os.execvp(
            "unshare",
            ["unshare", "--map-root-user", "--net", "--mount", sys.executable, "-B", *sys.argv],
        )
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    directory = Path(tempfile.mkdtemp(prefix="rangelog-scenario-"))
    os.environ["XDG_STATE_HOME"] = str(directory / "state")
    cluster = None
    try:
        run_shell(harness.MOUNT_BOOT_MEMORY)
        cluster = Cluster(directory)
        violation = scenario(cluster, "--control" in sys.argv)
        exit_code, verdict = (1, f"BUG: {violation}") if violation else (0, "OK: the promise holds")
    except Exception as error:
        traceback.print_exc()
        exit_code, verdict = 2, f"SETUP FAILED: {error}"
    finally:
        if cluster:
            cluster.kill_processes()
        if output_directory := os.environ.get("SCENARIO_LOG_DIRECTORY"):
            Path(output_directory).mkdir(parents=True, exist_ok=True)
            for path in directory.glob("*/broker.log"):
                shutil.copy(path, Path(output_directory) / f"{path.parent.name}.log")
        shutil.rmtree(directory, ignore_errors=True)
    print(verdict, flush=True)
    sys.exit(exit_code)
