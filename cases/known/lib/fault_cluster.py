"""Broker processes, each in its own network namespace, with its own /dev/shm and state directory.

The working directory must be the root of a checkout. See README.md in this directory.
"""

import concurrent.futures
import http.client
import json
import os
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

CHECKOUT = Path.cwd()
RANGELOG = str(CHECKOUT / "bin/rangelog")
START_TIME = time.monotonic()


class SetupError(Exception):
    """A step before the checked one has failed."""


def log_step(message):
    print(f"+{time.monotonic() - START_TIME:6.1f} {message}", flush=True)


def poll_until(condition, timeout_seconds, interval_seconds=0.25):
    """Returns the first true result of condition, or None after timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := condition()):
        if time.monotonic() > deadline:
            return None
        time.sleep(interval_seconds)
    return result


def wait_until(description, condition, timeout_seconds=120, interval_seconds=0.25):
    result = poll_until(condition, timeout_seconds, interval_seconds)
    if not result:
        raise SetupError(f"timeout after {timeout_seconds} s: {description}")
    log_step(description)
    return result


def map_concurrently(function, items):
    with concurrent.futures.ThreadPoolExecutor(max(1, len(items))) as pool:
        return dict(zip(items, pool.map(function, items)))


def run_shell(script, prefix=()):
    subprocess.run([*prefix, "sh", "-ec", script], check=True)


def flip_bits(path, offset, byte_count):
    """Flips one bit in each of byte_count consecutive bytes."""
    with path.open("r+b") as file:
        file.seek(offset)
        content = bytes(byte ^ 4 for byte in file.read(byte_count))
        file.seek(offset)
        file.write(content)


def create_values(topic, producer_id, first_sequence, count):
    return [
        f"{topic}/{producer_id}/{sequence}."
        for sequence in range(first_sequence, first_sequence + count)
    ]


class Broker:
    def __init__(self, cluster, broker_id):
        self.cluster, self.id = cluster, broker_id
        self.host = f"192.0.2.{10 + broker_id}"
        self.address = f"{self.host}:7400"
        self.directory = cluster.directory / f"broker-{broker_id}"
        self.directory.mkdir()
        self.data_directory = self.directory / "data"
        self.log_path = self.directory / "broker.log"
        self.environment = {
            "XDG_STATE_HOME": str(self.directory / "state"),
            "RANGELOG_JAVA_OPTIONS": "-XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1 -XX:-AlwaysPreTouch",
        }
        self.warm_up = "0s"
        self.process = None
        self.holder = subprocess.Popen(
            [
                "unshare",
                "--net",
                "--mount",
                "sh",
                "-ec",
                "mount -t tmpfs tmpfs /dev/shm; echo; exec cat",
            ],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        if not self.holder.stdout.readline():
            raise SetupError("cannot create the namespaces of a broker")
        self.prefix = ["nsenter", "--net", "--mount", "--target", str(self.holder.pid)]
        run_shell(
            f"ip link add name host{broker_id} type veth peer name eth0 netns {self.holder.pid};"
            f"ip link set host{broker_id} master bridge0 up"
        )
        run_shell(
            f"ip link set lo up; ip address add {self.host}/24 dev eth0; ip link set eth0 up",
            self.prefix,
        )

    def start_process(self):
        cluster = self.cluster
        command = [
            cluster.launcher,
            "broker",
            "run",
            f"--id={self.id}",
            f"--rack=rack-{self.id % 3}",
            f"--listen={self.address}",
            f"--seeds={cluster.seeds}",
            "--insecure",
            f"--data-dir={self.data_directory}",
            f"--warm-up={self.warm_up}",
            *cluster.options,
        ]
        if cluster.cluster_id:
            command.append(f"--cluster-id={cluster.cluster_id}")
        with self.log_path.open("a") as log_file:
            self.process = subprocess.Popen(
                [*self.prefix, *command],
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                env={**os.environ, **self.environment},
            )

    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def has_started(self):
        """A broker that has started is not ready while any shard is unavailable."""
        return self.send_request("GET", "/readyz")[1].get("text", "starting").strip() != "starting"

    def damage_shard_log(self, original_bytes, damaged_bytes):
        paths = self.data_directory.glob("state-raft-shard-*")
        (path,) = [path for path in paths if original_bytes in path.read_bytes()]
        path.write_bytes(path.read_bytes().replace(original_bytes, damaged_bytes, 1))

    def reboot_machine(self):
        """Empties /dev/shm of a stopped broker. The state directory persists."""
        run_shell("mount -t tmpfs tmpfs /dev/shm", self.prefix)

    def copy_disk(self, name="backup"):
        subprocess.run(["cp", "-a", self.data_directory, self.directory / name], check=True)

    def wipe_disk(self):
        shutil.rmtree(self.data_directory)

    def restore_disk(self, name="backup"):
        self.wipe_disk()
        subprocess.run(["cp", "-a", self.directory / name, self.data_directory], check=True)

    def count_stored_values(self, values):
        """Returns how many of values occur in the data files or the write-ahead log."""
        content = b"".join(
            path.read_bytes()
            for path in self.data_directory.iterdir()
            if path.name.startswith(("stream-", "wal-"))
        )
        return sum(value.encode() in content for value in values)

    def list_data_files(self, value):
        return [
            path
            for path in self.data_directory.glob("stream-*.data")
            if value.encode() in path.read_bytes()
        ]

    def list_log_lines(self, text):
        return [line for line in self.log_path.read_text().splitlines() if text in line]

    def preload_clock_library(self):
        """Enables set_clock_offset for the processes that start later."""
        library_path, offset_path = self.directory / "clock.so", self.directory / "clock-offset"
        subprocess.run(
            [
                "cc",
                "-shared",
                "-fPIC",
                "-o",
                library_path,
                Path(__file__).with_name("wall_clock_offset.c"),
            ],
            check=True,
        )
        offset_path.write_bytes(bytes(8))
        self.environment.update(LD_PRELOAD=str(library_path), CLOCK_OFFSET_FILE=str(offset_path))

    def set_clock_offset(self, offset_seconds):
        log_step(f"set the clock offset of broker {self.id} to {offset_seconds} s")
        with open(self.environment["CLOCK_OFFSET_FILE"], "r+b") as offset_file:
            offset_file.write(struct.pack("q", int(offset_seconds * 1e9)))

    def send_request(self, method, path, body=None, timeout_seconds=8):
        """Returns the HTTP status, which is 0 without a response, and the decoded body."""
        connection = http.client.HTTPConnection(self.host, 8400, timeout=timeout_seconds)
        try:
            connection.request(method, path, json.dumps(body) if isinstance(body, dict) else body)
            response = connection.getresponse()
            text = response.read().decode()
            return response.status, json.loads(text) if text.startswith("{") else {"text": text}
        except (OSError, http.client.HTTPException) as error:
            return 0, {"code": "NO_RESPONSE", "message": str(error)}
        finally:
            connection.close()

    def require_response(self, method, path, body=None):
        status, response = self.send_request(method, path, body, 40)
        if status not in (200, 201):
            raise SetupError(f"{method} {path}: status {status}, {response}")
        return response


class Cluster:
    def __init__(self, directory):
        self.directory = directory
        self.brokers, self.client_processes, self.options = [], [], []
        self.launcher = RANGELOG
        self.seeds = self.cluster_id = None

    def create_brokers(self, count):
        new_brokers = [Broker(self, len(self.brokers) + index) for index in range(count)]
        self.brokers += new_brokers
        self.seeds = self.seeds or ",".join(broker.address for broker in new_brokers[:3])
        return new_brokers

    def form_cluster(self, broker_count, prepare_broker=lambda broker: None):
        brokers = self.create_brokers(broker_count)
        for broker in brokers:
            prepare_broker(broker)
        self.start_brokers(*brokers)
        self.cluster_id = self.require_command(
            "cluster", "init", "--timeout=90s", bootstrap=brokers[0].address
        ).stdout.strip()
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

    def kill_brokers(self, *brokers):
        self.stop_brokers(*brokers, signal_number=signal.SIGKILL)

    def partition_network(self, *side):
        """Drops the packets between side and the other brokers. Clients reach all brokers."""
        log_step(f"partition {[broker.id for broker in side]}")
        for source in self.brokers:
            run_shell(
                "".join(
                    f"ip neighbor replace {target.host} lladdr 02:00:00:00:00:02 dev eth0;"
                    for target in self.brokers
                    if (source in side) != (target in side)
                ),
                source.prefix,
            )

    def heal_network(self):
        log_step("heal the partition")
        for broker in self.brokers:
            run_shell("ip neighbor flush dev eth0 nud permanent", broker.prefix)

    def list_running_brokers(self):
        return [broker for broker in self.brokers if broker.is_running()]

    def get_broker(self):
        return self.list_running_brokers()[0]

    def get_bootstrap(self):
        return ",".join(broker.address for broker in self.list_running_brokers())

    def create_command(self, *arguments, bootstrap=None):
        return [
            self.launcher,
            *map(str, arguments),
            "--bootstrap",
            bootstrap or self.get_bootstrap(),
        ]

    def run_command(self, *arguments, bootstrap=None, is_logged=True):
        result = subprocess.run(
            self.create_command(*arguments, bootstrap=bootstrap),
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=200,
        )
        if is_logged:
            errors = [line for line in result.stderr.splitlines() if "MacAddressUtil" not in line]
            log_step(
                f"rangelog {' '.join(map(str, arguments))}: exit code {result.returncode} "
                f"{' '.join(result.stdout.split())[:300]} {' '.join(errors[-1:])}"
            )
        return result

    def require_command(self, *arguments, **options):
        result = self.run_command(*arguments, **options)
        if result.returncode:
            raise SetupError(f"{arguments} exited with {result.returncode}")
        return result

    def start_command(self, *arguments, bootstrap=None, **options):
        self.client_processes.append(
            subprocess.Popen(self.create_command(*arguments, bootstrap=bootstrap), **options)
        )
        return self.client_processes[-1]

    def accept_loss(self, broker):
        return self.run_command("broker", "declare-lost", broker.id, "--accept-data-loss")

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
        status = json.loads(
            self.require_command("cluster", "status", "--json", is_logged=False).stdout
        )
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

    def list_replicas(self, topic):
        return self.get_broker().require_response("GET", f"/v1/topics/{topic}?ranges")["ranges"][0][
            "replicas"
        ]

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

    def close(self):
        for process in [
            *self.client_processes,
            *(broker.process for broker in self.brokers),
            *(broker.holder for broker in self.brokers),
        ]:
            if process is not None:
                process.kill()
                process.wait()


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
    cluster = Cluster(Path(tempfile.mkdtemp(prefix="rangelog-scenario-")))
    os.environ["XDG_STATE_HOME"] = str(cluster.directory / "state")
    try:
        run_shell(
            "mount -t tmpfs tmpfs /dev/shm;"
            "ip link set lo up; ip link add name bridge0 address 02:00:00:00:00:01 type bridge;"
            "ip address add 192.0.2.1/24 dev bridge0; ip link set bridge0 up"
        )
        violation = scenario(cluster, "--control" in sys.argv)
        exit_code, verdict = (1, f"BUG: {violation}") if violation else (0, "OK: the promise holds")
    except Exception as error:
        traceback.print_exc()
        exit_code, verdict = 2, f"SETUP FAILED: {error}"
    finally:
        cluster.close()
        if output_directory := os.environ.get("SCENARIO_LOG_DIRECTORY"):
            Path(output_directory).mkdir(parents=True, exist_ok=True)
            for path in cluster.directory.glob("*/broker.log"):
                shutil.copy(path, Path(output_directory) / f"{path.parent.name}.log")
        shutil.rmtree(cluster.directory, ignore_errors=True)
    print(verdict, flush=True)
    sys.exit(exit_code)
