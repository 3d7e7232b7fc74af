"""Faults during handoffs, rolls and recoveries, and replays of the resulting history."""

import random
import threading
import time

from cluster import Broker, log_step, start_brokers
from native_topic import NativeTopic
from random_schedules import damage_disk, end_faults, inject_fault, resume_brokers
from topic import Topic

FREQUENT_ROLLS = "--set=coordinator.maintenance.rollAgeNanos=2s"
# With this option, a few hundred records/s count as a busy stream.
MANY_LEADERS = "--set=coordinator.placement.recordsPerSecondPerLeader=100"


def start_topics(cluster):
    topics = [NativeTopic(cluster, "native", 12), Topic(cluster, "parcels", 8)]
    for topic in topics:
        topic.start_load()
    return topics


def inject_brief_fault(cluster, generator):
    """The durations lie around the 100 and 500 ms of a promised end, and the failure timeouts."""
    brokers = generator.sample(cluster.list_running_brokers(), generator.choice([1, 1, 2]))
    fault = generator.choice(["pause", "pause", "partition", "responses"])
    if fault == "partition":
        cluster.partition_network(*brokers)
    elif fault == "responses":
        cluster.drop_responses(*brokers)
    else:
        for broker in brokers:
            broker.pause_process()
    time.sleep(generator.choice([0.12, 0.4, 0.6, 0.9, 1.5]))
    cluster.heal_network()
    resume_brokers(brokers)
    time.sleep(generator.uniform(0, 1.5))


def run_interrupted_handoffs(cluster, seed="1", broker_count="4", round_count="4"):
    """SEED BROKER_COUNT ROUND_COUNT Faults hit continuous handoffs and rolls."""
    generator = random.Random(int(seed))
    cluster.broker_options += [FREQUENT_ROLLS, MANY_LEADERS]
    brokers = cluster.add_brokers(int(broker_count))
    for topic in start_topics(cluster):
        topic.start_range_changes(0.02, 3)
    for _ in range(int(round_count)):
        damaged = generator.choice(brokers)
        damaged.copy_disk()
        for _ in range(10):
            inject_brief_fault(cluster, generator)
        inject_fault(cluster, generator)
        damage_disk(damaged, generator)
        inject_fault(cluster, generator)
        end_faults(cluster, damaged)


def run_forced_handoffs_beside_rolls(cluster):
    """Forced handoffs complete although some background handoff of the topic is always running."""
    cluster.broker_options += [
        "--set=coordinator.maintenance.rollAgeNanos=500ms",
        MANY_LEADERS,
        "--fsync-delay=150ms",
    ]
    cluster.add_brokers(6)
    topic = NativeTopic(cluster, "native", 96)
    topic.start_load(1000)
    time.sleep(10)
    for _ in range(8):
        start_time = time.monotonic()
        result = cluster.run_command("topic", "handoff", topic.name)
        log_step(f"RESULT the command took {time.monotonic() - start_time:.1f} s")
        assert result.returncode == 0, result.stderr


def run_clock_steps(cluster, seed="1", broker_count="4"):
    """SEED BROKER_COUNT Wall clocks step past promised ends and back, by up to 3 hours."""
    generator = random.Random(int(seed))
    cluster.broker_options += [FREQUENT_ROLLS, MANY_LEADERS]
    brokers = cluster.add_brokers(int(broker_count), Broker.preload_clock_library)
    native_topic, http_topic = start_topics(cluster)
    for topic in (native_topic, http_topic):
        topic.start_range_changes(0.02, 3)
    for max_offset_seconds in (0.5, 3, 60, 10_800):
        for _ in range(6):
            for _ in range(8):
                generator.choice(brokers).set_clock_offset(
                    generator.uniform(-1, 1) * max_offset_seconds
                )
                time.sleep(0.2)
            inject_brief_fault(cluster, generator)
        inject_fault(cluster, generator)
        end_faults(cluster)
        http_topic.probe_answers(2)
    for broker in brokers:
        broker.set_clock_offset(0)


def run_divided_recovery(cluster, seed="1", broker_count="3", round_count="8"):
    """SEED BROKER_COUNT ROUND_COUNT A second broker fails while busy streams are recovered."""
    generator = random.Random(int(seed))
    cluster.broker_options += [MANY_LEADERS, "--fsync-delay=20ms"]
    brokers = cluster.add_brokers(int(broker_count))
    start_topics(cluster)
    for _ in range(int(round_count)):
        first, second = generator.sample(brokers, 2)
        damaged = generator.choice([first, second])
        damaged.copy_disk()
        time.sleep(8)
        first.kill_process()
        time.sleep(generator.choice([0.03, 0.06, 0.1, 0.2, 0.5, 1]))
        generator.choice(
            [second.kill_process, second.pause_process, lambda: cluster.partition_network(second)]
        )()
        damage_disk(damaged, generator)
        resume_brokers([first])
        time.sleep(2)
        end_faults(cluster, damaged)


def run_replay_across_handoffs(cluster, seed="1", broker_count="5"):
    """SEED BROKER_COUNT Brokers fail while a consumer replays hundreds of handoffs in parts."""
    generator = random.Random(int(seed))
    cluster.broker_options.append(MANY_LEADERS)
    brokers = cluster.add_brokers(int(broker_count))
    topic = NativeTopic(cluster, "native", 16)
    topic.start_load(2000, padding_bytes=300)
    topic.start_range_changes(0.02, 4)
    topic.repeat_task(lambda: topic.send_request("POST", "/handoff", {"count": 4}), 0.02)
    time.sleep(50)
    for _ in range(10):
        broker = generator.choice(brokers)
        fault = threading.Timer(generator.uniform(0.5, 2), broker.pause_process)
        fault.start()
        topic.replay_records(
            "--max-records", generator.randrange(30_000), "--rack", f"rack-{broker.id % 3}"
        )
        log_step(f"replayed {len(topic.replayed_records)} records")
        fault.join()
        broker.kill_process()
        start_brokers(broker)
        cluster.wait_until_healthy()
