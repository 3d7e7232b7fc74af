"""Overlapping random faults. Each round damages one disk, so a copy of every record survives."""

import random
import time

from cluster import flip_bit, flip_burst, log_step, start_brokers, truncate_file
from topic import Topic


def damage_disk(broker, generator):
    damage = generator.choice(["restore", "restore", "flip", "truncate", "any-file", "wipe"])
    if damage == "restore":
        broker.restore_disk()
    elif damage == "flip":
        path, offset = broker.find_group(generator.choice([0, 1, 30]))
        flip_burst(path, offset + generator.randrange(60))
    elif damage == "truncate":
        truncate_file(*broker.find_group(generator.randrange(100)))
    elif damage == "any-file":
        broker.kill_process()
        path = generator.choice(
            [
                path
                for path in sorted(broker.data_directory.iterdir())
                if path.stat().st_size and not path.name.startswith("reserve")
            ]
        )
        offset = generator.randrange(len(path.read_bytes().rstrip(b"\0")) or 1)
        generator.choice([flip_bit, flip_burst, truncate_file])(path, offset)
    else:
        broker.wipe_disk()
    if generator.random() < 0.4:
        broker.reboot_machine()


def inject_fault(cluster, generator):
    brokers = generator.sample(cluster.brokers, generator.choice([1, 1, 2, len(cluster.brokers)]))
    fault = generator.choice(["kill", "reboot", "pause", "partition", "heal", "start", "start"])
    if fault == "partition":
        cluster.partition_network(*brokers)
    elif fault == "heal":
        cluster.heal_network()
    for broker in brokers:
        if fault == "kill":
            broker.kill_process()
        elif fault == "reboot":
            broker.reboot_machine()
        elif fault == "pause" and broker.is_running():
            broker.pause_process()
    if fault == "start" or (fault in ("kill", "reboot") and generator.random() < 0.6):
        resume_brokers(brokers)


def resume_brokers(brokers):
    for broker in brokers:
        if broker.is_paused:
            broker.resume_process()
    start_brokers(*(broker for broker in brokers if broker.process is None))


def end_faults(cluster, damaged=None):
    """Returns once the health is ok. Only the earlier disks of damaged may be declared lost."""
    cluster.heal_network()
    resume_brokers(cluster.brokers)
    if damaged:
        try:
            cluster.wait_until_healthy(timeout_seconds=30)
        except AssertionError:
            # A replaced disk may be awaited. For a running broker, this retires only earlier disks.
            if f"declare-lost {damaged.id}" in cluster.run_command("cluster", "status").stdout:
                cluster.declare_lost(damaged)
    cluster.wait_until_healthy()


def run_random(cluster, seed="1", broker_count="3", round_count="3"):
    """SEED BROKER_COUNT ROUND_COUNT"""
    generator = random.Random(int(seed))
    brokers = cluster.add_brokers(int(broker_count))
    for round_index in range(int(round_count)):
        log_step(f"round {round_index}")
        damaged, stale = generator.sample(brokers, 2)
        damaged.copy_disk()
        topic = Topic(cluster, f"parcels-{round_index}", 8)
        topic.start_load()
        topic.start_range_changes()
        time.sleep(3)
        # From here on, some records have only one copy besides the disk that will be damaged.
        generator.choice(
            [
                stale.kill_process,
                stale.pause_process,
                stale.reboot_machine,
                lambda: cluster.partition_network(stale),
            ]
        )()
        time.sleep(generator.uniform(1, 8))
        damage_index = generator.randrange(1, 4)
        for step_index in range(7):
            if step_index == damage_index:
                damage_disk(damaged, generator)
                resume_brokers([damaged, stale])
                topic.probe_answers(generator.choice([1, 5, 35]))
            inject_fault(cluster, generator)
            time.sleep(generator.choice([0, 0.3, 1, 2, 5]))
        end_faults(cluster, damaged)
