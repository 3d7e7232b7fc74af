"""Brokers and clients of the checkout in the working directory, each in a network namespace."""

import http.client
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

ROOT = Path.cwd()
LIBRARY = Path(__file__).resolve().parent
RANGELOG = str(ROOT / "bin/rangelog")
START_TIME = time.monotonic()
IS_CONTROL = "--control" in sys.argv


def log_step(message):
    print(f"+{time.monotonic() - START_TIME:6.1f} {message}", flush=True)


def run_shell(script, prefix=()):
    subprocess.run([*prefix, "sh", "-ec", script], check=True)


def wait_until(description, condition, timeout_seconds=120):
    deadline = time.monotonic() + timeout_seconds
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout after {timeout_seconds} s: {description}")
        time.sleep(0.2)
    return result


class Host:
    """A network namespace on the bridge of the script's namespace, with a private /dev/shm."""

    def __init__(self, index):
        self.ip, self.interface = f"192.0.2.{10 + index}", f"host{index}"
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
        assert self.holder.stdout.readline(), "cannot create the namespaces of a host"
        self.prefix = [
            "nsenter",
            "--net",
            "--mount",
            f"--wd={ROOT}",
            "--target",
            str(self.holder.pid),
        ]
        run_shell(
            f"ip link add name {self.interface} type veth peer name eth0 netns {self.holder.pid};"
            f"ip link set {self.interface} master bridge0 up"
        )
        run_shell(
            f"ip link set lo up; ip address add {self.ip}/24 dev eth0; ip link set eth0 up",
            self.prefix,
        )

    def limit_download_rate(self, rate):
        run_shell(
            f"tc qdisc replace dev {self.interface} root tbf rate {rate} burst 64kb latency 50ms"
        )

    def set_connected(self, is_connected):
        log_step(f"link of {self.ip} {'up' if is_connected else 'down'}")
        run_shell(
            f"ip link set {self.interface} {'master bridge0' if is_connected else 'nomaster'}"
        )


class Broker:
    def __init__(self, cluster, broker_id, options):
        self.cluster, self.id, self.options = cluster, broker_id, list(options)
        self.host = cluster.create_host()
        self.address = f"{self.host.ip}:7400"
        self.directory = cluster.directory / f"broker-{broker_id}"
        self.directory.mkdir()
        self.log_path = self.directory / "broker.log"
        self.environment = {
            "XDG_STATE_HOME": str(self.directory / "state"),
            "RANGELOG_JAVA_OPTIONS": "-XX:ActiveProcessorCount=3",
        }
        self.process = None

    def start_process(self):
        with self.log_path.open("a") as log_file:
            self.process = self.cluster.start_process(
                [
                    *self.host.prefix,
                    RANGELOG,
                    "broker",
                    "run",
                    f"--id={self.id}",
                    "--insecure",
                    f"--rack=rack-{self.id % 3}",
                    f"--listen={self.address}",
                    f"--seeds={self.cluster.get_bootstrap()}",
                    f"--data-dir={self.directory}/data",
                    "--warm-up=0s",
                    *self.options,
                ],
                stdout=log_file,
                stderr=log_file,
                env={**os.environ, **self.environment},
            )

    def send_signal(self, signal_number):
        log_step(f"{signal.Signals(signal_number).name} to broker {self.id}")
        self.process.send_signal(signal_number)
        if signal_number in (signal.SIGKILL, signal.SIGTERM):
            self.process.wait(60)

    def send_request(self, method, path, body=None, timeout_seconds=5):
        """Returns the HTTP status, which is 0 without a response, and the decoded body."""
        connection = http.client.HTTPConnection(self.host.ip, 8400, timeout=timeout_seconds)
        try:
            connection.request(method, path, json.dumps(body) if isinstance(body, dict) else body)
            response = connection.getresponse()
            text = response.read().decode()
            return response.status, json.loads(text) if text.startswith("{") else {"text": text}
        except (OSError, http.client.HTTPException) as error:
            return 0, {"message": str(error)}
        finally:
            connection.close()


class Cluster:
    def __init__(self, directory):
        self.directory, self.brokers, self.hosts, self.processes = directory, [], [], []
        run_shell(
            "ip link set lo up; ip link add name bridge0 address 02:00:00:00:00:01 type bridge;"
            "ip address add 192.0.2.1/24 dev bridge0; ip link set bridge0 up"
        )

    def create_host(self):
        self.hosts.append(Host(len(self.hosts)))
        return self.hosts[-1]

    def start_process(self, command, **options):
        self.processes.append(subprocess.Popen([str(part) for part in command], **options))
        return self.processes[-1]

    def start_brokers(self, broker_count=3, options=(), prepare_broker=lambda broker: None):
        self.brokers = [Broker(self, broker_id, options) for broker_id in range(broker_count)]
        for broker in self.brokers:
            prepare_broker(broker)
            broker.start_process()
        wait_until(
            "brokers listen",
            lambda: all(broker.send_request("GET", "/healthz")[0] for broker in self.brokers),
        )
        self.run_command("cluster", "init")
        self.wait_until_healthy()
        arguments = Path(f"/proc/{self.brokers[0].process.pid}/cmdline").read_text().split("\0")
        self.java, self.class_path = arguments[0], arguments[arguments.index("-cp") + 1]
        log_step(f"{broker_count} brokers serve")

    def wait_until_healthy(self):
        wait_until(
            "health is ok",
            lambda: all(
                broker.send_request("GET", "/readyz")[0] == 200
                and broker.send_request("GET", "/v1/health")[1].get("health") == "ok"
                for broker in self.brokers
            ),
        )

    def get_bootstrap(self):
        return ",".join(broker.address for broker in self.brokers[:3])

    def run_command(self, *arguments, stdin="", check=True, bootstrap=None):
        result = subprocess.run(
            [RANGELOG, *map(str, arguments), "--bootstrap", bootstrap or self.get_bootstrap()],
            input=stdin,
            capture_output=True,
            text=True,
            timeout=180,
        )
        if check and result.returncode != 0:
            raise RuntimeError(
                f"rangelog {arguments} exited with {result.returncode}: {result.stderr}"
            )
        return result

    def start_java(self, source_path, *arguments, host=None, heap="1g", **options):
        """Runs a single-file Java program with the checkout's JVM and jars."""
        return self.start_process(
            [
                *(host.prefix if host else []),
                self.java,
                "-XX:+UseSerialGC",
                f"-Xmx{heap}",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-cp",
                self.class_path,
                source_path,
                *arguments,
            ],
            text=True,
            **options,
        )

    def partition_network(self, *side):
        """Silently drops the packets between side and the other brokers. Clients reach all."""
        log_step(f"partition {[broker.id for broker in side]}")
        for source in self.brokers:
            run_shell(
                "".join(
                    f"ip neighbor replace {target.host.ip} lladdr 02:00:00:00:00:02 dev eth0;"
                    for target in self.brokers
                    if (source in side) != (target in side)
                ),
                source.host.prefix,
            )

    def heal_network(self):
        log_step("heal")
        for broker in self.brokers:
            run_shell("ip neighbor flush dev eth0 nud permanent", broker.host.prefix)

    def stop_processes(self):
        for process in self.processes + [host.holder for host in self.hosts]:
            process.kill()
        for process in self.processes:
            process.wait()


def run_scenario(scenario):
    """Runs scenario(cluster), which returns (is_bug, verdict), and exits with 1, 0 or 2."""
    if "READ_CLUSTER_NAMESPACE" not in os.environ:
        # The build may need the network, which the new namespace lacks.
        if subprocess.run([RANGELOG, "--version"], stdout=subprocess.DEVNULL).returncode != 0:
            print("SET-UP FAILED: bin/rangelog does not run")
            sys.exit(2)
        os.environ["READ_CLUSTER_NAMESPACE"] = "1"
        os.execvp(
            "unshare", ["unshare", "--map-root-user", "--net", sys.executable, "-B", *sys.argv]
        )
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    directory = Path(tempfile.mkdtemp(prefix="rangelog-reads-"))
    cluster = None
    try:
        cluster = Cluster(directory)
        is_bug, verdict = scenario(cluster)
        exit_code, verdict = int(is_bug), ("BUG: " if is_bug else "OK: ") + verdict
    except Exception as error:
        traceback.print_exc()
        exit_code, verdict = 2, f"SET-UP FAILED: {error}"
    finally:
        if cluster:
            cluster.stop_processes()
        if log_directory := os.environ.get("KEEP_LOGS_IN"):
            os.makedirs(log_directory, exist_ok=True)
            for path in directory.glob("broker-*/broker.log"):
                shutil.copy(path, f"{log_directory}/{path.parent.name}.log")
        shutil.rmtree(directory, ignore_errors=True)
    print(verdict, flush=True)
    sys.exit(exit_code)


def run_java_check(cluster, script_path, source_name, *arguments):
    """Runs a Java program whose last line starts with "BUG: " or "OK: ", and returns that verdict."""
    process = cluster.start_java(
        Path(script_path).resolve().with_name(source_name),
        cluster.get_bootstrap(),
        str(IS_CONTROL).lower(),
        *arguments,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
    )
    lines = process.communicate(timeout=280)[0].splitlines()
    print("\n".join(lines[:-1][-40:]))
    prefix, _, verdict = lines[-1].partition(": ")
    if prefix not in ("BUG", "OK"):
        raise RuntimeError(f"{source_name} ended with {lines[-1]!r}")
    return prefix == "BUG", verdict
