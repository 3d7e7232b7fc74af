"""Schedules that destroy a majority, and continue with --accept-data-loss."""

import math
import random
import time

from cluster import flip_bit, flip_burst, start_brokers, wait_until
from disk_schedules import check_wait_is_reported
from handoff_schedules import FREQUENT_ROLLS
from random_schedules import end_faults, inject_fault
from topic import Reader, Topic, create_placed_topic


def run_two_replaced_disks(cluster, broker_count="6", *options):
    """BROKER_COUNT [stale-survivor] [restarts] Two replicas of a stream get empty disks."""
    *wiped, survivor = cluster.add_brokers(int(broker_count))[-3:]
    topic = create_placed_topic(cluster, "parcels", *wiped, survivor)
    topic.add_reader().read_to_end()
    if "stale-survivor" in options:
        cluster.partition_network(*wiped)
        for _ in range(10):
            topic.send_batch(topic.create_batch(), wiped[0])
    for broker in wiped:
        broker.pause_process()
    for broker in wiped:
        broker.wipe_disk()
    cluster.heal_network()
    start_brokers(*wiped)
    topic.probe_answers(10)
    check_wait_is_reported(cluster, wiped[0])
    for broker in wiped:
        cluster.run_command("broker", "declare-lost", broker.id)
    topic.probe_answers(10)
    assert not any(reader.loss_count for reader in topic.readers), "DATA_LOST before acceptance"
    cluster.accept_losses(wiped)
    topic.produce_records()
    if "restarts" in options:
        for broker in cluster.brokers:
            broker.reboot_machine()
        start_brokers(*cluster.brokers)
    cluster.wait_until_healthy()


def run_stale_survivor(cluster, *options):
    """[range-changes] [stay-down] The only disk left has missed records and metadata."""
    survivor, *destroyed = cluster.add_brokers(3)
    topics = [Topic(cluster, f"parcels-{index}", 6) for index in range(3)]
    for topic in topics:
        topic.produce_records(200)
        topic.add_reader().read_to_end()
        topic.start_load()
        if "range-changes" in options:
            topic.start_range_changes()
    time.sleep(5)
    survivor.kill_process()
    for topic in topics:
        topic.produce_records(200)
        topic.add_reader().read_to_end()
        topic.produce_records(200)
    time.sleep(5)
    for broker in destroyed:
        broker.wipe_disk()
    start_brokers(survivor, *([] if "stay-down" in options else destroyed))
    topics[0].probe_answers(10)
    cluster.accept_losses(destroyed)
    if "stay-down" in options:
        topics[0].probe_answers(15)
        start_brokers(*destroyed)
    cluster.wait_until_healthy()


def run_retries_after_losses(cluster, seed="1", loss_count="2"):
    """SEED LOSS_COUNT After each accepted loss, shuffled retries overlap with further faults."""
    generator = random.Random(int(seed))
    brokers = cluster.add_brokers(3)
    topic = Topic(cluster, "parcels", 8)
    # check_history assumes a single loss.
    cluster.topics.clear()
    topic.start_range_changes(0.2)
    for _ in range(int(loss_count)):
        survivor, *destroyed = generator.sample(brokers, 3)
        topic.produce_records()
        survivor.kill_process()
        topic.produce_records()
        for broker in destroyed:
            broker.wipe_disk()
        start_brokers(*brokers)
        time.sleep(5)
        cluster.accept_losses(destroyed)
        for _ in range(5):
            for batch in generator.sample(topic.batches, 10):
                if not topic.send_batch(batch):
                    break
            inject_fault(cluster, generator)
            time.sleep(generator.choice([0, 0.3, 2]))
        end_faults(cluster)
        reader = Reader(topic).read_to_end()
        assert reader.loss_count, "no DATA_LOST"
        topic.check_retries(stored=set())
    topic.stop_load()
    assert not topic.errors_by_code, f"UNEXPECTED_ERROR: {topic.errors_by_code}"


def damage_logs(cluster, damaged_count, damage_file):
    brokers = cluster.add_brokers(3)
    topic = Topic(cluster, "parcels")
    topic.produce_records()
    Topic(cluster, "undamaged").produce_records()
    time.sleep(2)
    for broker in brokers:
        broker.pause_process()
    for broker in brokers:
        broker.kill_process()
    for broker in brokers[: int(damaged_count)]:
        damage_file(*broker.find_in_log(topic.batches[10 + 10 * broker.id].records[0][1]))
    start_brokers(*brokers)
    topic.probe_answers(20)


def run_scattered_bit_flips(cluster, damaged_count="3"):
    """DAMAGED_COUNT One bit flips on each of these disks, each in a different record."""
    damage_logs(cluster, damaged_count, flip_bit)
    cluster.wait_until_healthy()


def check_intact_copies_survive(cluster):
    cluster.accept_awaited_losses()
    cluster.wait_until_healthy()
    for topic in cluster.topics:
        start_time = time.monotonic()
        reader = topic.add_reader()
        wait_until("a read reaches the end", reader.poll_records)
        missing = topic.list_missing_records(reader, start_time)
        assert not missing, f"LOST: {len(missing)} records of {topic.name} that had intact copies"


def run_scattered_destroyed_writes(cluster, damaged_count="3"):
    """DAMAGED_COUNT A different write is destroyed on each such disk. No record may be lost."""
    damage_logs(cluster, damaged_count, flip_burst)
    check_intact_copies_survive(cluster)


def run_destroyed_writes_in_handoffs(cluster, seed="1"):
    """SEED Each disk loses a write of another time, and an entry of another Raft group."""
    generator = random.Random(int(seed))
    cluster.broker_options.append(FREQUENT_ROLLS)
    brokers = cluster.add_brokers(3)
    for index in range(3):
        topic = Topic(cluster, f"parcels-{index}", 8)
        topic.start_load()
        topic.start_range_changes(0.1)
    time.sleep(40)
    for broker in brokers:
        broker.pause_process()
    stored_batches = [batch for batch in topic.batches if batch.acknowledged_time < math.inf]
    for index, broker in enumerate(generator.sample(brokers, 3)):
        flip_burst(*broker.find_in_log(stored_batches[-10 - 20 * index].records[0][1]))
        shard = int(cluster.topics[index].id[:2], 16)
        path = max(broker.data_directory.glob(f"state-raft-shard-{shard}-*"))
        flip_burst(path, generator.randrange(path.stat().st_size))
    start_brokers(*brokers)
    topic.probe_answers(10)
    check_intact_copies_survive(cluster)


def run_expired_retries_after_loss(cluster):
    """After an accepted loss, no retry of a record that retention has deleted is stored again."""
    survivor, *destroyed = cluster.add_brokers(3)
    topic = Topic(cluster, "parcels", 8)
    cluster.topics.clear()
    assert topic.send_request("PATCH", "", {"retention": "20s"})[0] == 200
    topic.start_range_changes(0.3)
    reader = Reader(topic).read_to_end()
    topic.produce_records()
    expired_batches = list(topic.batches)
    time.sleep(40)
    reader.poll_records()
    assert "CURSOR_EXPIRED" in topic.errors_by_code, "an expired cursor was accepted"
    assert not Reader(topic).read_to_end().records, "retention has not deleted the records"
    assert topic.send_request("PATCH", "", {"retention": "1h"})[0] == 200
    topic.produce_records()
    time.sleep(2)
    survivor.kill_process()
    topic.produce_records()
    for broker in destroyed:
        broker.wipe_disk()
    start_brokers(*cluster.brokers)
    time.sleep(5)
    cluster.accept_losses(destroyed)
    cluster.wait_until_healthy()
    retained_batches = topic.batches[len(expired_batches) :]
    for batch in retained_batches:
        topic.store_batch(batch)
    for batch in expired_batches:
        topic.send_batch(batch)
    topic.stop_load()
    actual = sorted(Reader(topic).read_to_end().records)
    expected = sorted(record for batch in retained_batches for record in batch.records)
    assert actual == expected, f"{len(actual)} records are stored, expected {len(expected)}"
