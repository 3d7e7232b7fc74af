"""Schedules in which a copy of every acknowledged record survives, so none may be lost."""

import random
import time

from cluster import Broker, Cluster, flip_burst, log_step, start_brokers, truncate_file, wait_until
from topic import Topic, create_placed_topic

LONG_OUTAGE_SECONDS = 45


def check_wait_is_reported(cluster, awaited):
    brokers = cluster.list_running_brokers()
    command = f"declare-lost {awaited.id}"
    wait_until(
        "a log names the command",
        lambda: any(command in broker.log_path.read_text() for broker in brokers),
        40,
    )
    status = cluster.run_command("cluster", "status").stdout
    assert command in status, f"cluster status lacks '{command}': {status}"
    metrics = [
        line
        for broker in brokers
        for line in broker.send_request("GET", "/metrics")[1]["text"].splitlines()
        if line.startswith("rangelog_awaited_broker")
    ]
    assert any(f'"{awaited.id}"' in line for line in metrics), f"metrics: {metrics}"


def continue_after_lost_majority(cluster: Cluster, awaited: list[Broker]) -> None:
    """Accepts the loss of the awaited disks, which may have had writes that no other disk has.

    Another disk holds every record here, so each reader must still get all of them.
    """
    for broker in awaited:
        check_wait_is_reported(cluster, broker)
    status = cluster.run_command("cluster", "status").stdout
    for broker in set(cluster.brokers).difference(awaited):
        assert f"declare-lost {broker.id}" not in status, f"another disk is awaited: {status}"
    refusal = cluster.run_command("broker", "declare-lost", awaited[0].id).stderr
    assert "DATA_LOSS_NOT_ACCEPTED" in refusal, f"--accept-data-loss is not demanded: {refusal}"
    cluster.accept_losses(awaited)
    cluster.wait_until_healthy()
    for topic in cluster.topics:
        # The load's thread polls one of the readers, which are not thread-safe.
        topic.stop_load()
        topic.add_reader()
        for reader in topic.readers:
            missing = topic.list_missing_records(reader.read_to_end())
            assert not missing, f"LOST: {len(missing)} records of {topic.name}, {missing[:3]}"


def run_old_disk(cluster, damage="restore", leader_id="0", *options):
    """restore|flip|truncate|wipe LEADER_ID [new-topic] [reboot] [restarts] [kill-holder]"""
    holder, damaged, stale = cluster.add_brokers(3)
    replicas = sorted(cluster.brokers, key=lambda broker: broker.id != int(leader_id))
    topic = create_placed_topic(cluster, "parcels", *replicas)
    stale.kill_process()
    damaged.copy_disk()
    if "new-topic" in options:
        topic = Topic(cluster, "created-after-copy")
    topic.produce_records()
    topic.add_reader().read_to_end()
    if damage == "flip":
        # Only damage to the last group commit looks like a torn write.
        topic.produce_records(20)
        damaged.pause_process()
    if "kill-holder" in options:
        holder.reboot_machine()
    else:
        holder.pause_process()
    {
        "restore": damaged.restore_disk,
        "wipe": damaged.wipe_disk,
        "flip": lambda: flip_burst(*damaged.find_in_log(topic.batches[-1].records[-1][1])),
        "truncate": lambda: truncate_file(*damaged.find_in_log(topic.batches[-50].records[0][1])),
    }[damage]()
    if "reboot" in options:
        damaged.reboot_machine()
    start_brokers(damaged, stale)
    for _ in range(3 if "restarts" in options else 0):
        topic.probe_answers(5)
        damaged.kill_process()
        stale.kill_process()
        start_brokers(damaged, stale)
    topic.probe_answers(LONG_OUTAGE_SECONDS)
    check_wait_is_reported(cluster, holder)
    if "kill-holder" in options:
        start_brokers(holder)
    else:
        holder.resume_process()
    topic.produce_records(100)
    cluster.wait_until_healthy()


def run_restart_two_of_three(cluster):
    """Kills all three brokers. Two of them serve at once."""
    brokers = cluster.add_brokers(3)
    topics = [Topic(cluster, f"parcels-{index}", 12) for index in range(4)]
    for topic in topics:
        topic.start_load()
    for missing in brokers:
        time.sleep(5)
        for broker in brokers:
            broker.kill_process()
        start_brokers(*(broker for broker in brokers if broker is not missing))
        start_time = time.monotonic()
        for topic in topics:
            topic.produce_records(60)
        delay_seconds = time.monotonic() - start_time
        log_step(f"RESULT served {delay_seconds:.1f} s after listening")
        assert delay_seconds < 15, f"served only after {delay_seconds} s"
        start_brokers(missing)
        cluster.wait_until_healthy()


def run_machine_does_not_return(cluster, broker_count="3"):
    """[BROKER_COUNT] All machines reboot but one, which is declared lost and later returns."""
    missing, *others = cluster.add_brokers(int(broker_count))
    topics = [Topic(cluster, f"parcels-{index}", 12) for index in range(3)]
    for topic in topics:
        topic.start_load()
        topic.start_range_changes()
    time.sleep(8)
    for broker in cluster.brokers:
        broker.pause_process()
    for broker in cluster.brokers:
        broker.reboot_machine()
    start_brokers(*others)
    topics[0].probe_answers(10)
    check_wait_is_reported(cluster, missing)
    cluster.declare_lost(missing)
    for topic in topics:
        topic.produce_records(200)
    missing.start_process()
    wait_until("the retired disk's process exits", lambda: missing.process.poll() is not None)
    missing.collect_exit()
    missing.wipe_disk()
    start_brokers(missing)
    cluster.wait_until_healthy()


def run_two_old_disks(cluster, *options):
    """[reboot] Two disks are restored, while the only current one is partitioned."""
    holder, *restored = cluster.add_brokers(3)
    topic = create_placed_topic(cluster, "parcels", *restored, holder)
    for broker in restored:
        broker.copy_disk()
    topic.produce_records()
    Topic(cluster, "created-after-copy").produce_records()
    cluster.wait_until_healthy()
    time.sleep(2)
    cluster.partition_network(holder)
    for broker in restored:
        broker.restore_disk()
        if "reboot" in options:
            broker.reboot_machine()
    start_brokers(*restored)
    for probed in cluster.topics:
        probed.probe_answers(LONG_OUTAGE_SECONDS / 2)
    cluster.heal_network()
    continue_after_lost_majority(cluster, restored)


def run_restore_is_undone(cluster, *options):
    """[reboot] A broker runs on a backup, acknowledges records, and gets its first disk back."""
    holder, swapped, stale = cluster.add_brokers(3)
    topic = create_placed_topic(cluster, "parcels", swapped, holder, stale)
    swapped.copy_disk()
    topic.produce_records(20000)
    swapped.kill_process()
    swapped.copy_disk()
    swapped.restore_disk(0)
    start_brokers(swapped)
    cluster.wait_until_healthy()
    stale.kill_process()
    topic.produce_records(200)
    holder.pause_process()
    swapped.restore_disk(1)
    if "reboot" in options:
        swapped.reboot_machine()
    start_brokers(swapped, stale)
    topic.probe_answers(LONG_OUTAGE_SECONDS)
    holder.resume_process()
    cluster.wait_until_healthy()


def run_declared_while_partitioned(cluster):
    """A leader that still runs is declared lost. A survivor then returns to an earlier backup."""
    leader, restored, holder = cluster.add_brokers(3)
    topic = create_placed_topic(cluster, "parcels", leader, restored, holder)
    topic.start_load()
    restored.copy_disk()
    cluster.partition_network(leader)
    leader.pause_process()
    topic.produce_records(200)
    cluster.declare_lost(leader)
    leader.resume_process()
    topic.produce_records(200)
    restored.restore_disk()
    restored.reboot_machine()
    cluster.partition_network(holder)
    cluster.connect_brokers(leader, restored)
    start_brokers(restored)
    topic.probe_answers(LONG_OUTAGE_SECONDS)
    cluster.heal_network()
    wait_until("the retired disk's process exits", lambda: leader.process.poll() is not None)
    leader.collect_exit()
    leader.wipe_disk()
    start_brokers(leader)
    continue_after_lost_majority(cluster, [leader])


def run_successive_disk_faults(cluster, damage="restore"):
    """restore|wipe Each disk in turn, once the health is `ok`, which must mean three copies."""
    brokers = cluster.add_brokers(3)
    for index in range(3):
        topic = Topic(cluster, f"parcels-{index}", 8)
        topic.start_load()
        topic.start_range_changes()
    for broker in brokers:
        broker.copy_disk()
    time.sleep(20)
    for broker in brokers * 2:
        if damage == "restore":
            broker.restore_disk()
        else:
            broker.wipe_disk()
        start_brokers(broker)
        cluster.wait_until_healthy()


def run_correctable_damage(cluster, seed="1", round_count="2"):
    """SEED ROUND_COUNT Bytes of every file change on all disks at once. No command is needed."""
    generator = random.Random(int(seed))
    cluster.broker_options += [
        "--set=coordinator.maintenance.rollAgeNanos=5s",
        "--set=storage.checkpointIntervalNanos=7s",
    ]
    brokers = cluster.add_brokers(3)
    for round_index in range(int(round_count)):
        topic = Topic(cluster, f"parcels-{round_index}", 8)
        topic.start_load()
        topic.start_range_changes()
        time.sleep(18)
        for broker in brokers:
            broker.pause_process()
        for broker in brokers:
            generator.choice([broker.kill_process, broker.reboot_machine])()
            for path in sorted(broker.data_directory.iterdir()):
                data = bytearray(path.read_bytes())
                used_size = len(data.rstrip(b"\0"))
                # Each replica is damaged at other offsets, and at most once in each KiB.
                first_offset = 3 * generator.randrange(min(used_size, 30_000) // 3 + 1) + broker.id
                for offset in range(first_offset, used_size, 30_000):
                    log_step(f"change a byte of {path} at {offset}")
                    data[offset] ^= generator.randrange(1, 256)
                path.write_bytes(data)
        start_brokers(*brokers)
        cluster.wait_until_healthy()
        for damaged_topic in cluster.topics:
            damaged_topic.add_reader().read_to_end()


def run_health_after_restore(cluster):
    """When the health is first `ok` after a restore, that disk must hold every record again."""
    cluster.broker_options.append("--set=coordinator.maintenance.rollAgeNanos=2s")
    brokers = cluster.add_brokers(3)
    topic = Topic(cluster, "parcels")
    for broker in brokers:
        broker.copy_disk()
    for _ in range(4):
        topic.produce_records(100)
        time.sleep(4)
    values = [value.encode() for batch in topic.batches for _, value in batch.records]
    for broker in brokers * 2:
        broker.restore_disk()
        start_brokers(broker)
        cluster.wait_until_healthy()
        broker.pause_process()
        data = b"".join(
            path.read_bytes()
            for path in broker.data_directory.iterdir()
            if path.name.startswith(("stream-", "wal-"))
        )
        broker.resume_process()
        missing_count = sum(value not in data for value in values)
        assert not missing_count, f"health is ok, but {broker.id} lacks {missing_count} records"
