"""Schedules in which brokers delay or refuse records. Send order and outcomes must stay exact."""

import random
import signal
import time

from cluster import Broker, start_brokers, wait_until
from handoff_schedules import inject_brief_fault
from native_topic import NativeTopic
from random_schedules import end_faults
from topic import Topic

FEW_PRODUCER_IDS = "--set=dataPlane.maxProducerCount=2048"


def restart_brokers(*brokers):
    for broker in brokers:
        broker.kill_process()
    start_brokers(*brokers)


def wait_for_acknowledgements(topic):
    initial_count = topic.count_codes()["OK"]
    wait_until("sends succeed", lambda: topic.count_codes()["OK"] > initial_count + 1000)


def run_overload(cluster, seed="1", broker_count="3"):
    """SEED BROKER_COUNT Faults hit full admission queues. A quiet topic gets no error."""
    generator = random.Random(int(seed))
    cluster.broker_options.append("--write-delay-per-mib=250ms")
    brokers = cluster.add_brokers(int(broker_count))
    NativeTopic(cluster, "quiet").start_load(100)
    Topic(cluster, "parcels").start_load()
    busy = NativeTopic(cluster, "busy", allowed_codes=["BUFFER_FULL", "KEY_UNAVAILABLE"])
    busy.start_load(3000, padding_bytes=4000)
    for topic in cluster.topics:
        topic.start_range_changes(0.3)
    time.sleep(10)
    for _ in range(4):
        for _ in range(5):
            inject_brief_fault(cluster, generator)
        restart_brokers(generator.choice(brokers))
        time.sleep(3)
    assert busy.count_codes()["BUFFER_FULL"], "the load did not exceed the disks' bandwidth"
    try:
        end_faults(cluster)
    finally:
        # A follower that cannot catch up must not hide a violation in the histories.
        while cluster.topics:
            cluster.topics.pop().check_history()
        cluster.wait_until_healthy()


def run_full_disks(cluster, seed="1", broker_count="3", round_count="8"):
    """SEED BROKER_COUNT ROUND_COUNT Disks fill, brokers restart on them, and refusals are lost."""
    generator = random.Random(int(seed))
    brokers = cluster.add_brokers(int(broker_count), Broker.mount_small_disk)
    topic = NativeTopic(cluster, "native", allowed_codes=["RESOURCE_EXHAUSTED"])
    topic.start_load(1000, padding_bytes=100)
    topic.start_range_changes(0.3)
    for _ in range(int(round_count)):
        for broker in generator.sample(brokers, len(brokers) - generator.randrange(2)):
            broker.fill_disk(generator.choice([0, 0, 10]))
        time.sleep(generator.choice([0, 1, 4]))
        inject_brief_fault(cluster, generator)
        restart_brokers(*generator.sample(brokers, generator.choice([0, 1, len(brokers)])))
        topic.replay_records()
        cluster.drop_responses(*generator.sample(brokers, generator.randrange(1, len(brokers) + 1)))
        for broker in brokers:
            broker.free_disk_space()
        time.sleep(generator.uniform(0.2, 2))
        end_faults(cluster)
        wait_for_acknowledgements(topic)
    assert topic.count_codes()["RESOURCE_EXHAUSTED"], "no send was refused"


def run_producer_limit(cluster, seed="1"):
    """SEED New producers exceed the limit on IDs during faults, until old IDs expire."""
    generator = random.Random(int(seed))
    cluster.broker_options.append(FEW_PRODUCER_IDS)
    brokers = cluster.add_brokers(4)
    topic = NativeTopic(cluster, "native", allowed_codes=["TOO_MANY_PRODUCERS"])
    topic.start_load(1000, records_per_producer=5)
    topic.start_range_changes(0.3)
    deadline = time.monotonic() + 170
    while time.monotonic() < deadline:
        for _ in range(8):
            inject_brief_fault(cluster, generator)
        restart_brokers(*generator.sample(brokers, generator.choice([1, len(brokers)])))
        wait_for_acknowledgements(topic)
    assert topic.count_codes()["TOO_MANY_PRODUCERS"], "no producer was refused"


def run_paused_producer(cluster, *options):
    """[restarts] A client with unacknowledged records is paused until its IDs have expired."""
    cluster.broker_options.append(FEW_PRODUCER_IDS)
    brokers = cluster.add_brokers(4)
    topic = NativeTopic(cluster, "native", allowed_codes=["STALE_SEQUENCE", "TOO_MANY_PRODUCERS"])
    topic.start_load(1000, records_per_producer=1)
    topic.start_range_changes()
    wait_until("the limit is reached", lambda: topic.count_codes()["TOO_MANY_PRODUCERS"])
    cluster.drop_responses(*brokers)
    time.sleep(0.3)
    topic.producers[0].send_signal(signal.SIGSTOP)
    for broker in brokers:
        broker.kill_process()
    time.sleep(1)
    cluster.heal_network()
    start_brokers(*brokers)
    # IDs expire after two minutes only while the topic is near its limit.
    topic.start_producers(300, padding_bytes=0, records_per_producer=1)
    for broker in brokers:
        time.sleep(45)
        if "restarts" in options:
            broker.wipe_disk()
            restart_brokers(*brokers)
    topic.producers[0].send_signal(signal.SIGCONT)
    wait_for_acknowledgements(topic)
    time.sleep(5)
    earlier_counts = topic.count_codes()
    assert options or earlier_counts["STALE_SEQUENCE"], "no producer ID has expired"
    wait_for_acknowledgements(topic)
    assert not (topic.count_codes() - earlier_counts)["STALE_SEQUENCE"], "new records are stale"
