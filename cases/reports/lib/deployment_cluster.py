"""Broker processes on separate loopback addresses, each with its own /dev/shm and state directory.

The working directory must be the root of a checkout. See README.md in this directory.
"""

import collections
import http.client
import json
import os
import re
import shutil
import signal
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


def poll_until(condition, timeout_seconds):
    """Returns the first true result of condition, or None after timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := condition()):
        if time.monotonic() > deadline:
            return None
        time.sleep(0.25)
    return result


def wait_until(description, condition, timeout_seconds=120):
    result = poll_until(condition, timeout_seconds)
    if not result:
        raise SetupError(f"timeout after {timeout_seconds} s: {description}")
    log_step(description)
    return result


class Machine:
    """The state that is outside a data directory: /dev/shm and XDG_STATE_HOME."""

    def __init__(self, parent_directory):
        self.directory = Path(tempfile.mkdtemp(prefix="machine-", dir=parent_directory))
        (self.directory / "shm").mkdir()

    def reboot(self):
        shutil.rmtree(self.directory / "shm")
        (self.directory / "shm").mkdir()


class Broker:
    def __init__(self, cluster, broker_id):
        self.cluster, self.id = cluster, broker_id
        self.host = f"127.0.1.{10 + broker_id}"
        self.rack = f"rack-{broker_id % 3}"
        self.directory = cluster.directory / f"broker-{broker_id}"
        self.directory.mkdir(exist_ok=True)
        self.data_directory = self.directory / "data"
        self.log_path = self.directory / "broker.log"
        self.machine = Machine(cluster.directory)
        self.options = []
        self.advertised_host = None
        self.environment = {}
        self.java_options = ""
        # Shell commands that run in the broker's mount namespace before it starts.
        self.mount_commands = "true"
        # A descriptor that replaces the log file as stdout and stderr.
        self.log_descriptor = None
        self.process = None

    def get_listen_address(self):
        return f"[{self.host}]:7400" if ":" in self.host else f"{self.host}:7400"

    def get_address(self):
        return f"{self.advertised_host}:7400" if self.advertised_host else self.get_listen_address()

    def start_process(self):
        cluster = self.cluster
        command = [
            cluster.launcher,
            "broker",
            "run",
            f"--id={self.id}",
            f"--rack={self.rack}",
            f"--listen={self.get_listen_address()}",
            f"--advertise={self.get_address()}",
            f"--seeds={cluster.seeds}",
            f"--data-dir={self.data_directory}",
            "--warm-up=0s",
            *cluster.options,
            *self.options,
        ]
        if cluster.cluster_id:
            command.append(f"--cluster-id={cluster.cluster_id}")
        with self.log_path.open("a") as log_file:
            self.process = subprocess.Popen(
                [
                    "unshare",
                    "--mount",
                    "sh",
                    "-ec",
                    f'mount --bind "$0" /dev/shm; {self.mount_commands}; exec "$@"',
                    self.machine.directory / "shm",
                    *command,
                ],
                stdin=subprocess.DEVNULL,
                stdout=self.log_descriptor or log_file,
                stderr=self.log_descriptor or log_file,
                env={
                    **os.environ,
                    "XDG_STATE_HOME": str(self.machine.directory / "state"),
                    "RANGELOG_JAVA_OPTIONS": f"-XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1 {self.java_options}",
                    **self.environment,
                },
            )

    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def copy_disk(self, name, flags="-a"):
        subprocess.run(["cp", flags, self.data_directory, self.directory / name], check=True)

    def wipe_disk(self):
        shutil.rmtree(self.data_directory, ignore_errors=True)

    def restore_disk(self, name, flags="-a"):
        self.wipe_disk()
        subprocess.run(["cp", flags, self.directory / name, self.data_directory], check=True)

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


class Cluster:
    def __init__(self, directory):
        self.directory = directory
        self.brokers, self.clients, self.options = [], [], []
        self.mount_points = []
        self.launcher = RANGELOG
        self.seeds = self.cluster_id = None

    def mount_file_system(self, path, options, file_system_type="tmpfs"):
        path.mkdir(exist_ok=True)
        subprocess.run(["mount", "-t", file_system_type, "-o", options, "none", path], check=True)
        self.mount_points.append(path)

    def create_locale_environment(self, name):
        """Compiles the locale NAME.UTF-8, and returns the variables that select it."""
        locale_directory = self.directory / "locales"
        if not (locale_directory / f"{name}.UTF-8").exists():
            locale_directory.mkdir(exist_ok=True)
            subprocess.run(
                ["localedef", "-i", name, "-f", "UTF-8", locale_directory / f"{name}.UTF-8"],
                check=True,
            )
        return {"LOCPATH": str(locale_directory), "LC_ALL": f"{name}.UTF-8", "LANGUAGE": ""}

    def create_brokers(self, count):
        new_brokers = [Broker(self, len(self.brokers) + index) for index in range(count)]
        self.brokers += new_brokers
        return new_brokers

    def form_cluster(self, broker_count, configure_broker=lambda broker: None):
        brokers = self.create_brokers(broker_count)
        for broker in brokers:
            configure_broker(broker)
        self.seeds = ",".join(broker.get_address() for broker in brokers[:3])
        self.start_brokers(*brokers)
        self.cluster_id = self.require_command(
            "cluster", "init", "--timeout=90s", bootstrap=brokers[0].get_address()
        ).stdout.strip()
        self.wait_until_healthy()
        if broker_count > 3:
            # The shards move to the later brokers a second after these have registered.
            time.sleep(5)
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

    def list_running_brokers(self):
        return [broker for broker in self.brokers if broker.is_running()]

    def get_bootstrap(self):
        return ",".join(broker.get_address() for broker in self.list_running_brokers())

    def run_command(self, *arguments, stdin="", bootstrap=None, is_logged=True):
        arguments = [str(argument) for argument in arguments]
        result = subprocess.run(
            [self.launcher, *arguments, "--bootstrap", bootstrap or self.get_bootstrap()],
            input=stdin,
            capture_output=True,
            text=True,
            timeout=280,
        )
        if is_logged:
            output = (
                ""
                if arguments[0] == "consume"
                else re.sub(r"\n(shards|delays):\n(.+\n)+", "", result.stdout)[:2000]
            )
            errors = [line for line in result.stderr.splitlines() if "MacAddressUtil" not in line]
            log_step(
                f"rangelog {' '.join(arguments)}: exit code {result.returncode}\n"
                f"{output}{chr(10).join(errors[-3:])}".rstrip()
            )
        return result

    def require_command(self, *arguments, **options):
        result = self.run_command(*arguments, **options)
        if result.returncode:
            raise SetupError(f"{arguments} exited with {result.returncode}")
        return result

    def get_health(self):
        return self.list_running_brokers()[0].send_request("GET", "/v1/health", None, 20)[1]

    def is_healthy(self):
        brokers = self.list_running_brokers()
        return (
            all(
                broker.send_request("GET", "/readyz")[1].get("text", "starting").strip()
                != "starting"
                for broker in brokers
            )
            and self.get_health().get("health") == "ok"
        )

    def wait_until_healthy(self, timeout_seconds=120):
        wait_until("health is ok", self.is_healthy, timeout_seconds)

    def create_topic(self, name, **settings):
        status, body = self.list_running_brokers()[0].send_request(
            "POST", "/v1/topics", {"name": name, **settings}, 40
        )
        if status not in (200, 201):
            raise SetupError(f"cannot create topic {name}: {body}")
        return body

    def list_replicas(self, topic):
        """Returns the IDs of the brokers that hold the topic's first range."""
        status, body = self.list_running_brokers()[0].send_request(
            "GET", f"/v1/topics/{topic}?ranges", None, 40
        )
        if status != 200:
            raise SetupError(f"cannot describe topic {topic}: {body}")
        return sorted(body["ranges"][0]["replicas"])

    def produce_records(self, topic, producer_id, first_sequence, count, timeout_seconds=40):
        """Sends the values TOPIC/PRODUCER_ID/SEQUENCE, and returns the status and the body."""
        lines = "\n".join(
            json.dumps(
                {"key": f"key-{sequence % 64}", "value": f"{topic}/{producer_id}/{sequence}"}
            )
            for sequence in range(first_sequence, first_sequence + count)
        )
        return self.list_running_brokers()[0].send_request(
            "POST",
            f"/v1/topics/{topic}/records?producerId={producer_id}"
            f"&firstSequence={first_sequence}",
            lines,
            timeout_seconds,
        )

    def require_records(self, topic, producer_id, first_sequence, count):
        status, body = self.produce_records(topic, producer_id, first_sequence, count)
        if status != 200:
            raise SetupError(f"cannot produce to {topic}: {body}")
        return body

    def read_values(self, topic, cursor=None, timeout_seconds=20, broker=None):
        """Returns the values up to the end, the error codes, and the last cursor."""
        values, error_codes = [], []
        for _ in range(10000):
            start = f"cursor={cursor}" if cursor else "from=earliest"
            status, body = (broker or self.list_running_brokers()[0]).send_request(
                "GET", f"/v1/topics/{topic}/records?{start}&untilEnd", None, timeout_seconds
            )
            if status == 200:
                values += [record["value"] for record in body["records"]]
                cursor = body["cursor"]
                if body.get("atEnd"):
                    break
                continue
            error_codes.append(body.get("code"))
            if "resumeCursor" not in body:
                break
            cursor = body["resumeCursor"]
        return values, error_codes, cursor

    def get_java_command(self, source_path):
        """Returns the command that runs source_path with a running broker's JVM and jars."""
        process_id = self.list_running_brokers()[0].process.pid
        arguments = Path(f"/proc/{process_id}/cmdline").read_text().split("\0")
        return [
            arguments[0],
            "-XX:+UseSerialGC",
            "-XX:TieredStopAtLevel=1",
            "-Xmx400m",
            "-cp",
            arguments[arguments.index("-cp") + 1],
            source_path,
        ]

    def start_client(self, roles, topics, interval_millis=20):
        self.clients.append(LiveClient(self, roles, topics, interval_millis))
        return self.clients[-1]

    def close(self):
        for owner in self.clients + self.brokers:
            if owner.process is not None:
                owner.process.kill()
                owner.process.wait()


class LiveClient:
    """A process of LiveClient.java, and the events that it has logged."""

    def __init__(self, cluster, roles, topics, interval_millis):
        self.name = f"client-{len(cluster.clients)}"
        self.log_path = cluster.directory / f"{self.name}.log"
        with self.log_path.open("w") as log_file, (cluster.directory / f"{self.name}.err").open(
            "w"
        ) as error_file:
            self.process = subprocess.Popen(
                [
                    *cluster.get_java_command(Path(__file__).with_name("LiveClient.java")),
                    cluster.get_bootstrap(),
                    self.name,
                    roles,
                    ",".join(topics),
                    str(interval_millis),
                ],
                stdin=subprocess.PIPE,
                stdout=log_file,
                stderr=error_file,
                env={**os.environ, "RANGELOG_LOG_LEVEL": "warn"},
            )
        wait_until(f"{self.name} is ready", lambda: self.list_events("ready"))

    def list_events(self, kind):
        """Returns the fields after the kind: the topic, the time in milliseconds, and others."""
        lines = self.log_path.read_text().split("\n")[:-1]
        return [line.split("\t")[1:] for line in lines if line.startswith(kind + "\t")]

    def stop_producers(self):
        self.process.stdin.close()
        wait_until(f"{self.name} has flushed", lambda: self.list_events("flushed"))


def check_history(cluster, client, topics):
    """Stops the client's producers, and returns a description of each violation of B1 to B4."""
    client.stop_producers()
    time.sleep(5)
    problems = [
        f"{kind}: {len(events)} events, first {events[0]}"
        for kind in ("send-error", "consume-error", "group-error")
        if (events := client.list_events(kind))
    ]
    for topic in topics:
        acknowledged = {event[2] for event in client.list_events("ack") if event[0] == topic}
        stored, error_codes, _ = cluster.read_values(topic)
        stored = [value for value in stored if f"/{client.name}" in value]
        readers = {"final read": stored}
        for kind in ("record", "group-record"):
            readers[kind] = [
                event[2]
                for event in client.list_events(kind)
                if event[0] == topic and f"/{client.name}" in event[2]
            ]
        problems += [f"{topic}: the final read failed with {error_codes}"] if error_codes else []
        for reader, values in readers.items():
            missing_count = len(acknowledged.difference(values))
            repeated_count = 0 if reader == "group-record" else len(values) - len(set(values))
            last_sequences, reordered_count = collections.defaultdict(lambda: -1), 0
            for value in dict.fromkeys(values):
                producer, sequence = value.rsplit("/", 1)
                key = (producer, int(sequence) % 64)
                reordered_count += int(sequence) < last_sequences[key]
                last_sequences[key] = int(sequence)
            if missing_count or repeated_count or reordered_count:
                problems.append(
                    f"{topic}, {reader}: {missing_count} missing, {repeated_count}"
                    f" repeated, {reordered_count} reordered"
                )
        sequences = [int(value.rsplit("/", 1)[1]) for value in acknowledged if "-named/" in value]
        if sequences:
            count = min(max(sequences) + 1, 50000)
            status, body = cluster.produce_records(topic, f"{client.name}-named", 0, count)
            if status != 200 or body["appended"]:
                problems.append(
                    f"{topic}: the retry gave {status}, {body.get('appended')} appended"
                )
        log_step(f"{topic}: {len(acknowledged)} acknowledged, {len(stored)} stored")
    delays = [int(event[3]) for event in client.list_events("ack")]
    log_step(f"longest send: {max(delays, default=0)} ms")
    return problems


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
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        violation = scenario(cluster, "--control" in sys.argv)
        exit_code, verdict = (1, f"BUG: {violation}") if violation else (0, "OK: the promise holds")
    except Exception as error:
        traceback.print_exc()
        exit_code, verdict = 2, f"SETUP FAILED: {error}"
    finally:
        cluster.close()
        if output_directory := os.environ.get("SCENARIO_LOG_DIRECTORY"):
            for path in cluster.directory.glob("**/*"):
                if path.suffix in (".log", ".err"):
                    target = Path(output_directory) / path.relative_to(cluster.directory)
                    target.parent.mkdir(parents=True, exist_ok=True)
                    shutil.copy(path, target)
        for mount_point in cluster.mount_points:
            subprocess.run(["umount", "--lazy", mount_point])
        shutil.rmtree(cluster.directory, ignore_errors=True)
    print(verdict, flush=True)
    sys.exit(exit_code)
