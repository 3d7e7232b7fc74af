"""Schedules that reuse a topic's name or a broker's address."""

import json
import shutil
import subprocess
import time

from cluster import RANGELOG, Host, log_step, run_command, start_brokers, wait_until
from disk_schedules import LONG_OUTAGE_SECONDS
from topic import Topic, create_placed_topic


def read_values(bootstrap, topic_name):
    result = run_command("consume", topic_name, "--until-end", "--bootstrap", bootstrap)
    assert result.returncode == 0, result.stderr
    return sorted(json.loads(line)["value"] for line in result.stdout.splitlines())


def run_topic_recreation(cluster, *options):
    """[reboot] A topic is deleted and created while its stream's majority is partitioned."""
    brokers = cluster.add_brokers(6)
    old_topics = [
        create_placed_topic(cluster, f"parcels-{index}", *brokers[3:]) for index in range(3)
    ]
    cluster.topics.clear()
    for topic in old_topics:
        assert topic.send_batch(topic.create_batch(), brokers[3])
        topic.add_reader().read_to_end()
    producer = subprocess.Popen(
        [RANGELOG, "produce", "parcels-0", "--bootstrap", brokers[3].address],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    print(json.dumps({"key": "key", "value": "before"}), file=producer.stdin, flush=True)
    wait_until("produce runs", lambda: "before" in read_values(brokers[0].address, "parcels-0"))
    cluster.partition_network(*brokers[3:5])
    for topic in old_topics:
        log_step(brokers[0].send_request("DELETE", f"/v1/topics/{topic.name}", None, 15))
    if "reboot" in options:
        brokers[5].reboot_machine()
        start_brokers(brokers[5])
    for topic in old_topics:
        status, body = brokers[0].send_request("POST", "/v1/topics", {"name": topic.name}, 10)
        log_step(f"create during the partition: {status} {body}")
        if status in (200, 201):
            batch = topic.create_batch()
            if topic.send_batch(batch, brokers[3]):
                assert batch.records[0][1] in read_values(brokers[0].address, topic.name), "LOST"
    cluster.heal_network()
    # The broker retries the unanswered deletions and creations for up to 30 s.
    time.sleep(30)
    for old_topic in old_topics:
        wait_until(
            "the topic is deleted",
            lambda: brokers[0].send_request("DELETE", f"/v1/topics/{old_topic.name}")[0]
            in (200, 204, 404),
        )
        topic = Topic(cluster, old_topic.name)
        for _ in range(25):
            topic.send_batch(topic.create_batch(), brokers[3])
        log_step(f"errors of the first requests: {topic.errors_by_code}")
        topic.errors_by_code.pop("TOPIC_REPLACED", None)
        for broker in brokers:
            _, body = old_topic.send_request(
                "GET", f"/records?untilEnd&{old_topic.readers[0].start}", broker=broker
            )
            assert body.get("code") == "CURSOR_TOPIC_DELETED", f"broker {broker.id}: {body}"
    summary, _ = producer.communicate(json.dumps({"key": "key", "value": "after"}), timeout=90)
    log_step(f"produce: {summary}")
    is_stored = "after" in read_values(brokers[0].address, "parcels-0")
    assert is_stored == (producer.returncode == 0), f"produce printed {summary}"


def run_wiped_founder(cluster):
    """The only founder loses its disk while the other brokers are paused."""
    (founder,) = cluster.add_brokers(1)
    others = cluster.add_brokers(2)[1:]
    topic = Topic(cluster, "parcels")
    topic.produce_records()
    cluster.wait_until_healthy()
    for broker in others:
        broker.pause_process()
    founder.wipe_disk()
    start_brokers(founder)
    status, body = founder.send_request("POST", "/v1/topics", {"name": "parcels"}, 40)
    log_step(f"{status} {body}\n{founder.log_path.read_text()[-500:]}")
    assert status not in (200, 201) and not founder.is_ready(), "a second cluster has formed"
    for broker in others:
        broker.resume_process()
    founder.kill_process()
    topic.produce_records()
    founder.seeds = cluster.get_bootstrap()
    start_brokers(founder)
    cluster.wait_until_healthy()


def run_reused_address(cluster):
    """A second cluster takes the address of a decommissioned broker, under live clients."""
    brokers = cluster.add_brokers(4)
    Topic(cluster, "background").start_load()
    assert cluster.run_command("topic", "create", "parcels").returncode == 0
    clients = subprocess.Popen(
        [*brokers[0].get_java_command("LongLivedClients.java"), cluster.get_bootstrap(), "parcels"],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    acknowledged_values = []

    def send_records(label):
        print(label, file=clients.stdin, flush=True)
        values = clients.stdout.readline().split()
        assert values, f"a send failed in round {label}"
        acknowledged_values.extend(values)

    send_records("before")
    assert cluster.run_command("broker", "decommission", 3).returncode == 0
    brokers[3].kill_process()
    foreign = cluster.create_foreign_broker(3, brokers[3].host, brokers[3].address)
    start_brokers(foreign)
    time.sleep(15)
    assert not foreign.is_ready(), "the new broker has joined a cluster that is not among its seeds"
    assert run_command("cluster", "init", "--bootstrap", foreign.address).returncode == 0
    assert run_command("topic", "create", "parcels", "--bootstrap", foreign.address).returncode == 0
    for broker in brokers[:3]:
        broker.kill_process()
        send_records(f"killed-{broker.id}")
        start_brokers(broker)
        cluster.wait_until_healthy()
    clients.communicate()
    assert not read_values(foreign.address, "parcels"), "the second cluster has records"
    assert read_values(cluster.get_bootstrap(), "parcels") == sorted(acknowledged_values)


def run_foreign_seeds(cluster, foreign_count="2"):
    """1|2 A second cluster has this many of the seeds of a broker with an empty disk."""
    brokers = cluster.add_brokers(3)
    Topic(cluster, "parcels").produce_records()
    cluster.wait_until_healthy()
    for broker in brokers:
        broker.kill_process()
    replaced = brokers[: int(foreign_count)]
    seeds = ",".join(broker.address for broker in replaced)
    start_brokers(
        *(cluster.create_foreign_broker(broker.id, broker.host, seeds) for broker in replaced)
    )
    assert run_command("cluster", "init", "--bootstrap", seeds).returncode == 0
    brokers[2].wipe_disk()
    start_brokers(brokers[2])
    time.sleep(20)
    assert not brokers[2].is_ready(), "broker 2 has joined the second cluster"
    assert brokers[2].address not in run_command("cluster", "status", "--bootstrap", seeds).stdout
    for foreign in cluster.foreign_brokers:
        foreign.kill_process()
    start_brokers(*brokers[:2])
    cluster.wait_until_healthy()


def run_same_base_port(cluster):
    """`cluster up` runs twice with one base port."""
    directories = [cluster.directory / name for name in ("first", "second")]
    try:
        exit_codes = [
            run_command(
                "cluster", "up", "--dir", directory, "--brokers=3", "--base-port=7400"
            ).returncode
            for directory in directories
        ]
        assert exit_codes == [0, 1], f"exit codes {exit_codes}"
    finally:
        for directory in directories:
            run_command("cluster", "down", "--dir", directory)


def run_cloned_machine(cluster):
    """A snapshot of a paused machine starts at another address, and the original resumes."""
    first, original, third = cluster.add_brokers(3)
    topic = create_placed_topic(cluster, "parcels", original, first, third)
    topic.start_load()
    cluster.partition_network(third)
    original.pause_process()
    original.copy_disk()
    clone = cluster.create_foreign_broker(original.id, Host(3), original.seeds)
    shutil.copytree(original.backups[-1], clone.data_directory)
    cluster.brokers.append(clone)
    cluster.partition_network(original, third)
    start_brokers(clone)
    original.resume_process()
    topic.probe_answers(LONG_OUTAGE_SECONDS)
    cluster.heal_network()
    topic.probe_answers(20)
    for broker in (original, clone):
        broker.collect_exit()
    if original.process:
        clone.kill_process()
    cluster.wait_until_healthy()
