"""Runs the previous release together with this one, under the Java workload and its checker."""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import RANGELOG, build_previous_release, log_step, start_brokers, wait_until
from workload_schedules import AUDIT, end_phase, record_history


def require_success(cluster, *arguments):
    assert cluster.run_command(*arguments).returncode == 0, f"{arguments} failed"


def change_modes(cluster, brokers, verb, *options):
    def change_mode(broker):
        require_success(cluster, "broker", verb, broker.id, *options)

    with ThreadPoolExecutor() as executor:
        list(executor.map(change_mode, brokers))


def replace_release(cluster, brokers, launcher):
    """Follows the runbook's rolling upgrade, for brokers of one rack."""
    change_modes(cluster, brokers, "drain", "--wait", "2m")
    broker_ids = [broker.id for broker in brokers]
    require_success(cluster, "broker", "safe-to-stop", *broker_ids, "--wait", "2m")
    for broker in brokers:
        broker.process.terminate()
    for broker in brokers:
        log_step(f"broker {broker.id} exited with {broker.process.wait(timeout=60)}")
        broker.launcher = launcher
    start_brokers(*brokers)
    change_modes(cluster, brokers, "activate")
    wait_until("brokers are ready", lambda: all(broker.is_ready() for broker in brokers))


def require_refused_finalization(cluster):
    assert "UNSUPPORTED_VERSION" in cluster.run_command("cluster", "finalize-upgrade").stderr


def run_rolling_upgrade(cluster, clients="old", records_per_second="1000", duration_seconds="420"):
    """old|new RECORDS_PER_SECOND SECONDS An upgrade, a rollback and a finalization under faults."""
    old_launcher = build_previous_release()
    audit = {"old": Path(old_launcher).with_name("audit"), "new": AUDIT}[clients]
    brokers = cluster.add_brokers(9, lambda broker: setattr(broker, "launcher", old_launcher))
    racks = [brokers[index::3] for index in range(3)]
    with record_history(cluster, records_per_second, duration_seconds, audit) as start_phase:
        start_phase("upgrade-by-broker")
        for broker in racks[0]:
            replace_release(cluster, [broker], RANGELOG)
        start_phase("upgrade-by-rack")
        replace_release(cluster, racks[1], RANGELOG)
        require_refused_finalization(cluster)
        cluster.wait_until_healthy()
        start_phase("partition-of-the-old-rack")
        cluster.partition_network(*racks[2])
        end_phase(cluster, 5)
        start_phase("rollback-after-rack-kill")
        for broker in racks[1]:
            broker.kill_process()
            broker.launcher = old_launcher
        end_phase(cluster, 0)
        start_phase("rollback-by-rack")
        replace_release(cluster, racks[0], old_launcher)
        start_phase("second-upgrade")
        for rack in racks:
            replace_release(cluster, rack, RANGELOG)
        cluster.wait_until_healthy()
        start_phase("finalization-during-pause")
        brokers[4].pause_process()
        require_refused_finalization(cluster)
        end_phase(cluster, 0)
        start_phase("finalization")
        require_success(cluster, "cluster", "finalize-upgrade")
        time.sleep(10)
        start_phase("refused-rollback-after-kill")
        brokers[8].kill_process()
        brokers[8].launcher = old_launcher
        brokers[8].start_process()
        assert brokers[8].process.wait(timeout=60) == 2
        brokers[8].collect_exit()
        brokers[8].launcher = RANGELOG
        end_phase(cluster, 0)
