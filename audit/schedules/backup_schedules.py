"""Schedules that restore or upgrade many brokers at once."""

import subprocess
import time

from cluster import RANGELOG, start_brokers, wait_until
from disk_schedules import LONG_OUTAGE_SECONDS, continue_after_lost_majority
from topic import Reader, Topic, create_placed_topic


def run_backup_before_growth(cluster, founder_count="3", *options):
    """FOUNDER_COUNT [reboot] The founders return to backups that know none of the later brokers."""
    founders = list(cluster.add_brokers(int(founder_count)))
    for broker in founders:
        broker.copy_disk()
    joiners = cluster.add_brokers(3)[-3:]
    time.sleep(20)
    topic = create_placed_topic(cluster, "parcels", *joiners)
    topic.produce_records()
    cluster.wait_until_healthy()
    cluster.partition_network(*founders)
    for broker in founders:
        broker.restore_disk()
        if "reboot" in options:
            broker.reboot_machine()
    start_brokers(*founders)
    topic.probe_answers(LONG_OUTAGE_SECONDS)
    cluster.heal_network()
    if len(founders) < len(joiners):
        # The restored disks are a minority, so no command may be needed.
        cluster.wait_until_healthy()
    else:
        continue_after_lost_majority(cluster, founders)


def run_backup_before_decommission(cluster, restored_count="3"):
    """RESTORED_COUNT Decommissioned founders reboot on backups in which they are still voters."""
    brokers = cluster.add_brokers(6)
    founders, restored = brokers[:3], brokers[: int(restored_count)]
    old_topic = create_placed_topic(cluster, "parcels", *founders)
    for broker in restored:
        broker.copy_disk()
    for broker in founders:
        assert cluster.run_command("broker", "decommission", broker.id).returncode == 0
    old_topic.produce_records()
    Topic(cluster, "created-after-copy").produce_records()
    cluster.partition_network(*restored)
    for broker in restored:
        broker.restore_disk()
    # The second start must not trust what the first one has written.
    for _ in range(2):
        for broker in restored:
            broker.reboot_machine()
        start_brokers(*restored)
        for topic in cluster.topics:
            topic.probe_answers(15)
    cluster.heal_network()
    wait_until(
        "the founders know their mode",
        lambda: all(
            broker.send_request("GET", "/readyz")[1].get("text", "").strip() == "decommissioned"
            for broker in founders
        ),
    )
    for broker in founders:
        broker.kill_process()
    cluster.wait_until_healthy()


def run_return_to_smaller_cluster(cluster):
    """The later brokers stop for good, and the founders continue from earlier backups."""
    founders = list(cluster.add_brokers(3))
    topic = Topic(cluster, "parcels")
    topic.produce_records()
    for broker in founders:
        broker.copy_disk()
    cluster.add_brokers(3)
    time.sleep(20)
    for broker in cluster.brokers:
        broker.reboot_machine()
    for broker in founders:
        broker.restore_disk()
    start_brokers(*founders)
    topic.probe_answers(10)
    cluster.declare_restore()
    cluster.wait_until_healthy()
    assert not topic.list_missing_records(Reader(topic).read_to_end()), "LOST"


def run_cluster_restore(cluster, broker_count="3", *options):
    """BROKER_COUNT [reboot] The runbook's backup with `cp -al`, a deletion, and the restore."""
    brokers = cluster.add_brokers(int(broker_count))
    deleted, kept = Topic(cluster, "deleted"), Topic(cluster, "kept")
    for topic in cluster.topics:
        topic.start_load()
        topic.start_range_changes()
    time.sleep(35)
    for topic in cluster.topics:
        topic.stop_load()
    for broker in brokers:
        broker.process.terminate()
    for broker in brokers:
        broker.process.wait()
        broker.collect_exit()
        broker.backups.append(broker.directory / "backup-0")
        subprocess.run(["cp", "-al", broker.data_directory, broker.backups[0]], check=True)
    start_brokers(*brokers)
    backup_batch_count = len(kept.batches)
    kept.produce_records()
    assert cluster.run_command("topic", "delete", deleted.name).returncode == 0
    time.sleep(40)
    late_reader = Reader(kept).read_to_end()
    late_reader.records.clear()
    for broker in brokers:
        broker.kill_process()
    for broker in brokers:
        broker.restore_disk()
        if "reboot" in options:
            broker.reboot_machine()
    start_brokers(*brokers)
    cluster.declare_restore()
    cluster.wait_until_healthy()
    for batch in kept.batches[backup_batch_count:]:
        kept.store_batch(batch)
    assert len(late_reader.read_to_end().records) == 1000, "a later cursor skips the retries"
    assert late_reader.loss_count == 1, "a later cursor gets no single DATA_LOST"
    for topic in cluster.topics:
        assert not topic.list_missing_records(Reader(topic).read_to_end()), "LOST"


def run_upgrade(cluster, old_launcher):
    """OLD_LAUNCHER Kills a cluster of release 0.1.0 under load, and starts the present version."""
    brokers = cluster.create_brokers(4)
    for broker in brokers:
        broker.launcher = old_launcher
    start_brokers(*brokers)
    wait_until("brokers are ready", lambda: all(broker.is_ready() for broker in brokers))
    topic = Topic(cluster, "parcels", 8)
    topic.start_load()
    topic.start_range_changes()
    time.sleep(35)
    for broker in brokers:
        broker.kill_process()
        broker.launcher = RANGELOG
        time.sleep(2)
    start_brokers(*brokers[:2])
    topic.probe_answers(10)
    start_brokers(*brokers[2:])
    cluster.wait_until_healthy()
