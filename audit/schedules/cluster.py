"""Broker processes, each in its own network namespace, and the faults that they can suffer."""

import http.client
import json
import math
import os
import shutil
import signal
import struct
import subprocess
import time
from pathlib import Path

from stored_text import list_offsets

RANGELOG = os.environ.get("AUDIT_RANGELOG", str(Path(__file__).parents[2] / "bin/rangelog"))
OLD_BROKER_IDS = os.environ.get("AUDIT_OLD_BROKERS", "").split(",")
MOUNT_BOOT_MEMORY = "mount -t tmpfs tmpfs /dev/shm"
PAGE_SIZE = 4096
START_TIME = time.monotonic()


def log_step(message):
    print(f"{time.strftime('%T')} +{time.monotonic() - START_TIME:.1f} {message}", flush=True)


def poll_until(condition, timeout_seconds, interval_seconds=0.25):
    """Returns the first true result of condition, or None after timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := condition()):
        if time.monotonic() >= deadline:
            return None
        time.sleep(interval_seconds)
    return result


def wait_until(description, condition, timeout_seconds=90, interval_seconds=0.2):
    """Returns the first true result of condition."""
    start_time = time.monotonic()
    result = poll_until(condition, timeout_seconds, interval_seconds)
    assert result, f"timeout: {description}"
    log_step(f"{description} after {time.monotonic() - start_time:.1f} s")
    return result


def build_previous_release():
    """Returns its launcher. The first build needs the network, so it must precede the schedule."""
    script = Path(__file__).parents[2] / "bin/build-previous-release"
    return subprocess.check_output([script], text=True).strip()


def run_shell(script, prefix=()):
    subprocess.run([*prefix, "sh", "-ec", script], check=True)


def run_command(*arguments, stdin=""):
    arguments = [str(argument) for argument in arguments]
    result = subprocess.run(
        [RANGELOG, *arguments], input=stdin, capture_output=True, text=True, timeout=180
    )
    log_step(
        f"rangelog {' '.join(arguments)}: exit code {result.returncode}\n"
        f"{result.stdout[-3000:] if arguments[0] != 'consume' else ''}{result.stderr[-600:]}"
    )
    return result


class Host:
    """A network namespace on the bridge of the caller's namespace, with a private /dev/shm."""

    def __init__(self, index):
        self.ip = f"192.0.2.{10 + index}"
        self.holder = subprocess.Popen(
            ["unshare", "--net", "--mount", "sh", "-ec", f"{MOUNT_BOOT_MEMORY}; echo; exec cat"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        assert self.holder.stdout.readline(), "cannot create the namespaces of a host"
        self.prefix = ["nsenter", "--net", "--mount", "--target", str(self.holder.pid)]
        run_shell(
            f"ip link add name host{index} type veth peer name eth0 netns {self.holder.pid};"
            f"ip link set host{index} master bridge0 up"
        )
        run_shell(
            f"ip link set lo up; ip address add {self.ip}/24 dev eth0; ip link set eth0 up",
            self.prefix,
        )


class Broker:
    def __init__(self, directory, broker_id, host, seeds, options=()):
        self.id, self.host, self.seeds, self.options = broker_id, host, seeds, options
        self.address = f"{host.ip}:7400"
        self.rack = f"rack-{broker_id % 3}"
        self.directory = directory
        self.data_directory = directory / "data"
        self.log_path = directory / "broker.log"
        self.environment = {"XDG_STATE_HOME": directory.parent / f"state-{host.ip}"}
        self.launcher = build_previous_release() if str(broker_id) in OLD_BROKER_IDS else RANGELOG
        self.process = None
        self.is_paused = False
        self.backups = []
        directory.mkdir(parents=True)

    def start_process(self):
        log_step(f"start {self.id}")
        with self.log_path.open("a") as log_file:
            self.process = subprocess.Popen(
                [
                    *self.host.prefix,
                    self.launcher,
                    "broker",
                    "run",
                    f"--id={self.id}",
                    "--insecure",
                    f"--rack={self.rack}",
                    f"--listen={self.address}",
                    f"--seeds={self.seeds}",
                    f"--data-dir={self.data_directory}",
                    "--warm-up=0s",
                    *self.options,
                ],
                stdout=log_file,
                stderr=log_file,
                env={**os.environ, **self.environment},
            )

    def kill_process(self):
        if self.process is None:
            return
        log_step(f"kill {self.id}")
        process, self.process, self.is_paused = self.process, None, False
        assert process.poll() is None, f"broker {self.id} exited with {process.returncode}"
        process.kill()
        process.wait()

    def collect_exit(self):
        """Accepts that the process has exited by itself, if it has."""
        if self.process.poll() is not None:
            log_step(f"{self.address} has exited: {self.log_path.read_text()[-1500:]}")
            self.process = None

    def pause_process(self):
        log_step(f"pause {self.id}")
        self.is_paused = True
        self.process.send_signal(signal.SIGSTOP)

    def resume_process(self):
        log_step(f"resume {self.id}")
        self.is_paused = False
        self.process.send_signal(signal.SIGCONT)

    def reboot_machine(self):
        """Empties the host's /dev/shm. Unlike a power loss, this keeps unsynced writes."""
        self.kill_process()
        log_step(f"reboot {self.id}")
        run_shell(MOUNT_BOOT_MEMORY, self.host.prefix)

    def copy_disk(self):
        """Copies the data directory of a stopped or paused process, like a volume snapshot."""
        needs_pause = self.is_running()
        if needs_pause:
            self.pause_process()
            time.sleep(0.1)
        self.backups.append(self.directory / f"backup-{len(self.backups)}")
        log_step(f"copy {self.backups[-1]}")
        shutil.copytree(self.data_directory, self.backups[-1])
        if needs_pause:
            self.resume_process()

    def wipe_disk(self):
        self.kill_process()
        log_step(f"wipe {self.id}")
        shutil.rmtree(self.data_directory)

    def restore_disk(self, backup_index=-1):
        self.wipe_disk()
        log_step(f"restore {self.backups[backup_index]}")
        shutil.copytree(self.backups[backup_index], self.data_directory)

    def mount_small_disk(self):
        """Moves data_directory to a tmpfs of 512 MiB, which exists only in the host's namespace."""
        mount_point = self.directory / "disk"
        mount_point.mkdir()
        run_shell(f"mount -t tmpfs -o size=512m tmpfs '{mount_point}'", self.host.prefix)
        self.data_directory = mount_point / "data"

    def fill_disk(self, free_mebibytes=0):
        """Allocates all but free_mebibytes of the file system of mount_small_disk."""
        log_step(f"fill the disk of {self.id}, except {free_mebibytes} MiB")
        path = self.directory / "disk/filler"
        run_shell(
            f"head -c 512M /dev/zero >> '{path}' 2> /dev/null"
            f" || truncate -s -{free_mebibytes}M '{path}'",
            self.host.prefix,
        )

    def free_disk_space(self):
        log_step(f"free the disk of {self.id}")
        run_shell(f"rm -f '{self.directory}/disk/filler'", self.host.prefix)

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
        self.environment.update(LD_PRELOAD=library_path, CLOCK_OFFSET_FILE=offset_path)

    def set_clock_offset(self, offset_seconds):
        log_step(f"set the clock offset of {self.id} to {offset_seconds:.3f} s")
        with self.environment["CLOCK_OFFSET_FILE"].open("r+b") as offset_file:
            offset_file.write(struct.pack("q", int(offset_seconds * 1e9)))

    def get_jvm_command(self, heap_size, class_path=None):
        """Returns the command that starts the running broker's JVM, by default with its jars."""
        arguments = Path(f"/proc/{self.process.pid}/cmdline").read_text().split("\0")
        class_path = class_path or arguments[arguments.index("-cp") + 1]
        return [arguments[0], "-XX:+UseSerialGC", f"-Xmx{heap_size}", "-cp", class_path]

    def get_java_command(self, source_name):
        """Returns the command that runs source_name, a Java file of this directory."""
        return [*self.get_jvm_command("1g"), Path(__file__).with_name(source_name)]

    def find_in_log(self, text):
        """Returns the path and offset of the last occurrence of text in the write-ahead log."""
        self.kill_process()
        matches = [
            (path.stat().st_mtime, path, offset)
            for path in self.data_directory.glob("wal-*")
            for offset in list_offsets(path.read_bytes(), text.encode())
        ]
        return max(matches)[1:]

    def find_group(self, distance_from_end):
        """Returns the path and offset of a frame of the write-ahead log."""
        self.kill_process()
        frames = []
        for path in self.data_directory.glob("wal-*"):
            data = path.read_bytes()
            frames += [
                (struct.unpack_from("<q", data, offset + 12)[0], path, offset)
                for offset in range(0, len(data) - PAGE_SIZE + 1, PAGE_SIZE)
                if data[offset : offset + 8] == data[:8] != bytes(8)
            ]
        return sorted(frames)[-distance_from_end - 1 :][0][1:]

    def is_running(self):
        return self.process is not None and not self.is_paused

    def is_ready(self):
        assert self.process.poll() is None, f"broker {self.id} exited: {self.process.returncode}"
        return self.send_request("GET", "/readyz")[0] == 200

    def send_request(self, method, path, body=None, timeout_seconds=4):
        """Returns the HTTP status, which is 0 without a response, and the decoded body."""
        connection = http.client.HTTPConnection(self.host.ip, 8400, timeout=timeout_seconds)
        try:
            connection.request(method, path, json.dumps(body) if isinstance(body, dict) else body)
            response = connection.getresponse()
            text = response.read().decode()
            return response.status, json.loads(text) if text.startswith("{") else {"text": text}
        except (OSError, http.client.HTTPException) as error:
            return 0, {"code": "NO_RESPONSE", "message": str(error)}
        finally:
            connection.close()


def flip_bit(path, offset):
    log_step(f"flip a bit of {path} at {offset}")
    data = bytearray(path.read_bytes())
    data[offset] ^= 4
    path.write_bytes(data)


def flip_burst(path, offset):
    """Flips a bit in three consecutive bytes, which a broker cannot correct by itself."""
    for byte_offset in range(offset, min(offset + 3, path.stat().st_size)):
        flip_bit(path, byte_offset)


def truncate_file(path, offset):
    log_step(f"truncate {path} at {offset}")
    os.truncate(path, offset)


def start_brokers(*brokers):
    """Returns once the brokers listen, whether or not they serve."""
    for broker in brokers:
        broker.start_process()
    wait_until(
        "brokers listen",
        lambda: all(
            broker.is_ready() or broker.send_request("GET", "/healthz")[0] for broker in brokers
        ),
    )


class Cluster:
    broker_class = Broker

    def __init__(self, directory):
        self.directory = directory
        self.brokers = []
        self.broker_options = []
        self.foreign_brokers = []
        self.topics = []
        self.client_processes = []
        self.loss_accepted_time = math.inf
        run_shell(
            "ip link set lo up; ip link add name bridge0 address 02:00:00:00:00:01 type bridge;"
            "ip address add 192.0.2.1/24 dev bridge0; ip link set bridge0 up"
        )

    def create_brokers(self, broker_count):
        broker_ids = range(len(self.brokers), len(self.brokers) + broker_count)
        hosts = [Host(broker_id) for broker_id in broker_ids]
        seeds = (
            self.brokers[0].seeds
            if self.brokers
            else ",".join(f"{host.ip}:7400" for host in hosts[:3])
        )
        self.brokers += [
            self.broker_class(
                self.directory / f"broker-{broker_id}", broker_id, host, seeds, self.broker_options
            )
            for broker_id, host in zip(broker_ids, hosts)
        ]
        return self.brokers[broker_ids.start :]

    def add_brokers(self, broker_count, prepare_broker=lambda broker: None):
        """The first call forms the cluster, with up to three founders. Returns all brokers."""
        new_brokers = self.create_brokers(broker_count)
        for broker in new_brokers:
            prepare_broker(broker)
        start_brokers(*new_brokers)
        if len(self.brokers) == broker_count:
            seeds = self.brokers[0].seeds
            assert run_command("cluster", "init", "--bootstrap", seeds).returncode == 0
        self.wait_until_healthy()
        return self.brokers

    def create_foreign_broker(self, broker_id, host, seeds):
        directory = self.directory / f"foreign-{len(self.foreign_brokers)}"
        self.foreign_brokers.append(Broker(directory, broker_id, host, seeds))
        return self.foreign_brokers[-1]

    def list_running_brokers(self):
        return [broker for broker in self.brokers if broker.is_running()] or self.brokers

    def get_bootstrap(self):
        return ",".join(broker.address for broker in self.list_running_brokers())

    def run_command(self, *arguments, stdin=""):
        return run_command(*arguments, "--bootstrap", self.get_bootstrap(), stdin=stdin)

    def declare_lost(self, broker: Broker, *options: str) -> bool:
        """Returns False if the command has accepted a loss, and names further awaited disks."""
        accepts_loss = "--accept-data-loss" in options
        if accepts_loss:
            self.loss_accepted_time = min(self.loss_accepted_time, time.monotonic())
        result = self.run_command("broker", "declare-lost", broker.id, *options)
        awaits_disks = accepts_loss and "still waits for the disks" in result.stderr
        expected_exit_code = 3 if awaits_disks else 0
        assert result.returncode == expected_exit_code, f"declare-lost {broker.id}: {result}"
        return not awaits_disks

    def accept_losses(self, brokers: list[Broker]) -> None:
        """Declares each broker lost. The last command must report that resending is safe."""
        results = [self.declare_lost(broker, "--accept-data-loss") for broker in brokers]
        assert results[-1], "the cluster awaits further disks after the last declare-lost"

    def declare_restore(self):
        self.loss_accepted_time = min(self.loss_accepted_time, time.monotonic())
        assert self.run_command("cluster", "restore").returncode == 0

    def accept_awaited_losses(self):
        """Runs each `declare-lost` that `cluster status` still proposes."""
        for broker in self.brokers:
            if f"declare-lost {broker.id}" in self.run_command("cluster", "status").stdout:
                self.declare_lost(broker, "--accept-data-loss")
                time.sleep(5)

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

    def drop_responses(self, *brokers):
        """Silently drops the packets from brokers to the clients, until heal_network."""
        log_step(f"drop the responses of {[broker.id for broker in brokers]}")
        for broker in brokers:
            run_shell(
                "ip neighbor replace 192.0.2.1 lladdr 02:00:00:00:00:02 dev eth0",
                broker.host.prefix,
            )

    def connect_brokers(self, first, second):
        log_step(f"connect {first.id} and {second.id}")
        for source, target in ((first, second), (second, first)):
            run_shell(f"ip neighbor delete {target.host.ip} dev eth0", source.host.prefix)

    def heal_network(self):
        log_step("heal")
        for broker in self.brokers:
            run_shell("ip neighbor flush dev eth0 nud permanent", broker.host.prefix)

    def is_healthy(self):
        """Fails if any broker has exited."""
        brokers = self.list_running_brokers()
        return all([broker.is_ready() for broker in brokers]) and all(
            broker.send_request("GET", "/v1/health")[1].get("health") == "ok" for broker in brokers
        )

    def wait_until_healthy(self, timeout_seconds=150):
        wait_until("health is ok", self.is_healthy, timeout_seconds)
