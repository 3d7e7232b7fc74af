"""Faults while Raft groups change their members. Every acknowledged creation must survive."""

import itertools
import random
import time

from cluster import log_step, start_brokers, wait_until
from handoff_schedules import inject_brief_fault
from random_schedules import damage_disk, end_faults, inject_fault
from topic import Topic


class MetadataLoad:
    """Creates topics, and describes earlier ones through random brokers."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.indexes = itertools.count()
        self.created_names = []
        self.wrong_answers = []

    def create_topic(self):
        name = f"created-{next(self.indexes)}"
        if self.send_request("POST", "/v1/topics", {"name": name, "ranges": 1}) in (200, 201):
            self.created_names.append(name)

    def describe_topic(self):
        for name in self.created_names[-3:]:
            if self.send_request("GET", f"/v1/topics/{name}") == 404:
                self.wrong_answers.append((time.strftime("%T"), name))

    def send_request(self, method, path, body=None):
        broker = random.choice(self.cluster.list_running_brokers())
        return broker.send_request(method, path, body, timeout_seconds=1)[0]

    def check_topics(self):
        listed_names = self.cluster.run_command("topic", "list").stdout.split()
        log_step(f"RESULT {len(self.created_names)} topics were created")
        missing = set(self.created_names).difference(listed_names)
        assert not missing, f"LOST: the topics {missing}"
        assert not self.wrong_answers, f"TOPIC_NOT_FOUND: {self.wrong_answers}"


def run_membership_changes(cluster, seed="1", round_count="4"):
    """SEED ROUND_COUNT In each round a broker joins, and absent members are replaced after 3 s."""
    generator = random.Random(int(seed))
    cluster.broker_options += [
        "--set=cluster.timeouts.memberReplacementNanos=3s",
        "--fsync-delay=15ms",
    ]
    brokers = cluster.add_brokers(3)
    topic = Topic(cluster, "parcels", 8)
    topic.start_load()
    topic.start_range_changes()
    load = MetadataLoad(cluster)
    topic.repeat_task(load.create_topic, 0.5)
    topic.repeat_task(load.describe_topic, 0.2)
    for _ in range(int(round_count)):
        damaged, absent = generator.sample(brokers, 2)
        damaged.copy_disk()
        if len(brokers) < 6:
            start_brokers(*cluster.create_brokers(1))
            wait_until("the new broker has joined", brokers[-1].is_ready)
        for _ in range(generator.randrange(4)):
            inject_brief_fault(cluster, generator)
        generator.choice([absent.kill_process, lambda: cluster.partition_network(absent)])()
        time.sleep(generator.uniform(3, 9))
        inject_fault(cluster, generator)
        damage_disk(damaged, generator)
        for _ in range(4):
            inject_fault(cluster, generator)
            time.sleep(generator.choice([0.3, 2, 5]))
        end_faults(cluster, damaged)
    topic.stop_load()
    load.check_topics()
