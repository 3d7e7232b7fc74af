"""Broker processes on the loopback interface of a private network and mount namespace."""

import json
import mmap
import os
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.request
from pathlib import Path

LIBRARY = Path(__file__).resolve().parent
CHECKOUT = Path.cwd()
RANGELOG = str(CHECKOUT / "bin/rangelog")
START_TIME = time.monotonic()


def log_step(message):
    print(f"{time.strftime('%T')} +{time.monotonic() - START_TIME:.1f} {message}", flush=True)


def wait_until(condition, timeout_seconds):
    """Returns the first true result of condition, or its last result after the timeout."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(0.2)
    return result


def enter_namespaces():
    if os.environ.get("IN_PRIVATE_NAMESPACES") != "1":
        subprocess.run([RANGELOG, "--version"], check=True, stdout=subprocess.DEVNULL)
        os.environ["IN_PRIVATE_NAMESPACES"] = "1"
        os.execvp(
            "unshare",
            ["unshare", "--map-root-user", "--net", "--mount", sys.executable, "-B", *sys.argv],
        )
    subprocess.run("ip link set lo up && mount -t tmpfs tmpfs /dev/shm", shell=True, check=True)


def run_scenario(scenario):
    """scenario(cluster, is_control) returns (promise_holds, verdict)."""
    enter_namespaces()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    cluster, exit_code = Cluster(), 2
    try:
        promise_holds, verdict = scenario(cluster, "--control" in sys.argv)
        exit_code = 0 if promise_holds else 1
    except Exception as error:
        traceback.print_exc()
        verdict = repr(error)
    finally:
        cluster.close(keep_files=exit_code != 0 and "KEEP_FILES" in os.environ)
    print(("OK", "BUG", "SETUP FAILED")[exit_code] + ": " + verdict)
    sys.exit(exit_code)


class Broker:
    def __init__(self, cluster, broker_id, seeds, options):
        self.id, self.seeds, self.options = broker_id, seeds, list(options)
        self.address = f"127.0.0.1:{22000 + broker_id}"
        self.directory = cluster.directory / f"broker-{broker_id}"
        self.data_directory = self.directory / "data"
        self.fault_directory = self.directory / "faults"
        self.log_path = self.directory / "broker.log"
        self.environment = {"XDG_STATE_HOME": str(self.directory / "state")}
        self.launcher = RANGELOG
        self.process = None
        self.directory.mkdir()

    def enable_disk_faults(self):
        library_path = self.directory.parent / "disk_faults.so"
        if not library_path.exists():
            subprocess.run(
                [
                    "cc",
                    "-O2",
                    "-w",
                    "-shared",
                    "-fPIC",
                    "-o",
                    library_path,
                    LIBRARY / "disk_faults.c",
                ],
                check=True,
            )
        self.fault_directory.mkdir()
        (self.fault_directory / "control").write_bytes(bytes(4096))
        with open(self.fault_directory / "control", "r+b") as file:
            self.control = mmap.mmap(file.fileno(), 4096)
        self.environment.update(
            LD_PRELOAD=str(library_path),
            FAULT_STATE=str(self.fault_directory),
            FAULT_DIRECTORY=str(self.data_directory),
        )

    def set_bad_sector(self, file_name, offset, partial_writes_fail=False):
        """Reads of the 4 KiB at offset fail with EIO until a write reaches them."""
        struct.pack_into("64sqq", self.control, 112, file_name.encode(), partial_writes_fail, 0)
        struct.pack_into("q", self.control, 40, offset)

    def has_bad_sector(self):
        return struct.unpack_from("q", self.control, 40)[0] != 0

    def get_failed_read_count(self):
        return struct.unpack_from("q", self.control, 184)[0]

    def start_process(self):
        with self.log_path.open("a") as log_file:
            print(f"START {time.strftime('%T')}", file=log_file, flush=True)
            self.log_offset = log_file.tell()
            self.process = subprocess.Popen(
                [
                    self.launcher,
                    "broker",
                    "run",
                    f"--id={self.id}",
                    f"--rack=rack-{self.id % 3}",
                    f"--listen={self.address}",
                    f"--seeds={self.seeds}",
                    "--warm-up=0s",
                    f"--data-dir={self.data_directory}",
                    *self.options,
                ],
                stdout=log_file,
                stderr=log_file,
                env={**os.environ, **self.environment},
            )

    def read_log(self):
        """Returns the output of the latest process."""
        return self.log_path.read_bytes()[self.log_offset :].decode(errors="replace")

    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def kill_process(self):
        if self.process is not None:
            self.process.kill()
            self.process.wait()
            self.process = None

    def send_request(self, path, method="GET", body=None, timeout_seconds=5):
        """Returns the HTTP status, which is 0 without a response, and the body."""
        request = urllib.request.Request(
            f"http://127.0.0.1:{23000 + self.id}{path}", body, method=method
        )
        try:
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            with opener.open(request, timeout=timeout_seconds) as response:
                return response.status, response.read().decode()
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode()
        except Exception as error:
            return 0, str(error)

    def is_ready(self):
        return self.send_request("/readyz")[0] == 200

    def produce_values(self, topic, values, timeout_seconds=60):
        """Returns whether all values were acknowledged."""
        body = "".join(
            json.dumps({"key": f"key-{index % 10}", "value": value}) + "\n"
            for index, value in enumerate(values)
        )
        path = f"/v1/topics/{topic}/records"
        return self.send_request(path, "POST", body.encode(), timeout_seconds)[0] == 200

    def consume_values(self, topic, timeout_seconds=30):
        """Returns the values from the start of the topic, and None or the reason of a failure."""
        values, start, deadline = [], "from=earliest", time.monotonic() + timeout_seconds
        text = ""
        while time.monotonic() < deadline:
            status, text = self.send_request(
                f"/v1/topics/{topic}/records?untilEnd&{start}", timeout_seconds=15
            )
            if status == 200:
                response = json.loads(text)
                values += [record["value"] for record in response["records"]]
                start = f"cursor={response['cursor']}"
                if response.get("atEnd"):
                    return values, None
            elif 400 <= status < 500:
                return values, json.loads(text)["code"]
            else:
                time.sleep(0.5)
        return values, f"timeout: {text[:150].strip()}"

    def get_health(self):
        status, body = self.send_request("/v1/health")
        return json.loads(body) if body.startswith("{") else {"status": status}


class Cluster:
    def __init__(self):
        self.directory = Path(tempfile.mkdtemp(prefix="rangelog-"))
        self.brokers = []

    def create_brokers(self, count, options=(), disk_faults=False):
        seeds = (
            self.brokers[0].seeds
            if self.brokers
            else ",".join(f"127.0.0.1:{22000 + index}" for index in range(min(count, 3)))
        )
        brokers = [
            Broker(self, len(self.brokers) + index, seeds, options) for index in range(count)
        ]
        self.brokers += brokers
        for broker in brokers if disk_faults else []:
            broker.enable_disk_faults()
        return brokers

    def form_cluster(self, count, options=(), disk_faults=False):
        for broker in self.create_brokers(count, options, disk_faults):
            broker.start_process()
        result = self.run_command("cluster", "init", "--timeout=90s")
        assert result.returncode == 0, result.stderr
        assert self.wait_until_healthy(120), "the new cluster is not healthy"
        return self.brokers

    def get_bootstrap(self):
        return ",".join(broker.address for broker in self.brokers)

    def run_command(self, *arguments, stdin="", timeout_seconds=120):
        command = [RANGELOG, *map(str, arguments), "--bootstrap", self.get_bootstrap()]
        try:
            return subprocess.run(
                command, input=stdin, capture_output=True, text=True, timeout=timeout_seconds
            )
        except subprocess.TimeoutExpired as error:
            return subprocess.CompletedProcess(
                command, 124, (error.stdout or b"").decode(), (error.stderr or b"").decode()
            )

    def is_healthy(self):
        brokers = [broker for broker in self.brokers if broker.process]
        return all(broker.is_ready() for broker in brokers) and all(
            broker.get_health().get("health") == "ok" for broker in brokers
        )

    def wait_until_healthy(self, timeout_seconds):
        return wait_until(self.is_healthy, timeout_seconds)

    def close(self, keep_files=False):
        for broker in self.brokers:
            broker.kill_process()
        if keep_files:
            log_step(f"kept {self.directory}")
        else:
            shutil.rmtree(self.directory)
