"""Runs the Java workload and its checker on nine brokers, which is enough for forwarding."""

import contextlib
import os
import signal
import subprocess
import time
from pathlib import Path

from cluster import Broker, log_step, poll_until, start_brokers, truncate_file
from disk_schedules import LONG_OUTAGE_SECONDS
from random_schedules import end_faults

AUDIT = Path(__file__).parents[2] / "bin/audit"


def count_forwarded_frames(brokers):
    return sum(
        float(line.split()[1])
        for broker in brokers
        for line in broker.send_request("GET", "/metrics")[1].get("text", "").splitlines()
        if line.startswith("rangelog_forwarded_frames_total")
    )


@contextlib.contextmanager
def run_recorder(command):
    """Waits for command on exit, and kills its children, which a failed recorder leaves paused."""
    process = subprocess.Popen(command, process_group=0)
    try:
        with process:
            yield process
    finally:
        log_step(f"the recorder's exit code is {process.returncode}")
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)


@contextlib.contextmanager
def record_history(cluster, records_per_second, duration_seconds, audit=AUDIT):
    """Yields the function that starts a phase, and checks the history on exit."""
    history = cluster.directory / "history"
    history.mkdir()
    arguments = [history, cluster.get_bootstrap(), "audit"]
    os.environ["AUDIT_HTTP_URLS"] = ",".join(
        f"http://{broker.host.ip}:8400" for broker in cluster.brokers
    )

    def start_phase(name):
        with (history / "faults").open("a") as faults_file:
            print(time.time_ns() // 1_000_000, name, file=faults_file)

    with run_recorder(
        [audit, "record", *arguments, records_per_second, duration_seconds]
    ) as recorder:
        time.sleep(30)
        yield start_phase
        start_phase("end")
        assert recorder.poll() is None, "the workload ended before the faults"
    frame_count = count_forwarded_frames(cluster.brokers)
    log_step(f"RESULT {frame_count:.0f} forwarded frames since the last restart")
    assert recorder.returncode == 0 and frame_count > 0
    subprocess.run([audit, "read-back", *arguments], check=True)
    subprocess.run([audit, "check", history], check=True)


def end_phase(cluster, delay_seconds):
    time.sleep(delay_seconds)
    end_faults(cluster)
    time.sleep(5)


def run_workload(cluster, records_per_second="1000", duration_seconds="330"):
    """RECORDS_PER_SECOND SECONDS `audit record` under kills, pauses, partitions and old disks."""
    brokers = cluster.add_brokers(9)
    with record_history(cluster, records_per_second, duration_seconds) as start_phase:
        start_phase("rack-kill")
        for broker in brokers[0::3]:
            broker.kill_process()
        end_phase(cluster, 5)
        start_phase("broker-pause")
        brokers[1].pause_process()
        end_phase(cluster, 20)
        start_phase("rack-partition")
        cluster.partition_network(*brokers[2::3])
        end_phase(cluster, 15)
        start_phase("truncated-log")
        truncate_file(*brokers[4].find_group(50))
        end_phase(cluster, 0)
        start_phase("old-disk-and-long-outage no-quorum")
        brokers[1].copy_disk()
        for broker in brokers[2::3]:
            broker.reboot_machine()
        time.sleep(5)
        for broker in brokers[0::3]:
            broker.pause_process()
        brokers[1].restore_disk()
        start_brokers(brokers[1], *brokers[2::3])
        end_phase(cluster, LONG_OUTAGE_SECONDS)
        start_phase("reboot-of-all no-quorum")
        for broker in brokers:
            broker.reboot_machine()
        end_phase(cluster, 0)


def run_workload_on_full_disks(cluster, records_per_second="1000", duration_seconds="150"):
    """RECORDS_PER_SECOND SECONDS `audit record` while the disks of a rack fill, and then all."""
    brokers = cluster.add_brokers(9, Broker.mount_small_disk)
    with record_history(cluster, records_per_second, duration_seconds) as start_phase:
        start_phase("full-rack")
        for broker in brokers[0::3]:
            broker.fill_disk()
        time.sleep(15)
        start_phase("all-full full-disks")
        for broker in brokers:
            broker.fill_disk()
        time.sleep(10)
        start_phase("reboot-while-full full-disks no-quorum")
        for broker in brokers:
            broker.reboot_machine()
        start_brokers(*brokers)
        time.sleep(10)
        for broker in brokers:
            broker.free_disk_space()
        end_phase(cluster, 0)


def run_workload_in_rack_cuts(
    cluster, records_per_second="1000", duration_seconds="200", health_timeout_seconds="150"
):
    """RECORDS_PER_SECOND SECONDS HEALTH_SECONDS `audit record` while each rack is cut for 20 s."""
    brokers = cluster.add_brokers(9)
    is_repair_late = False
    with record_history(cluster, records_per_second, duration_seconds) as start_phase:
        for rack_index in range(3):
            start_phase(f"rack-{rack_index}-partition")
            cluster.partition_network(*brokers[rack_index::3])
            time.sleep(20)
            cluster.heal_network()
            is_repair_late = not poll_until(cluster.is_healthy, int(health_timeout_seconds))
            if is_repair_late:
                break
            time.sleep(5)
    # The history is checked first, so that a late repair hides no violation.
    assert not is_repair_late, f"the health was not ok within {health_timeout_seconds} s of a cut"
