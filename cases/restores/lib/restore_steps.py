"""The backup and restore of data directories, and long-lived Java clients."""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "lib"))
from case_steps import *


def create_default_topic(cluster, name):
    cluster.get_broker().require_response("POST", "/v1/topics", {"name": name})


def back_up_cluster(cluster):
    cluster.stop_brokers(*cluster.brokers)
    for broker in cluster.brokers:
        broker.copy_disk()
    cluster.start_brokers(*cluster.brokers)
    cluster.wait_until_healthy()


def restore_cluster(cluster, keeps_disks=False):
    """With keeps_disks, it only restarts the brokers."""
    cluster.stop_brokers(*cluster.brokers)
    if not keeps_disks:
        for broker in cluster.brokers:
            broker.restore_disk()
    cluster.start_brokers(*cluster.brokers)
    if not keeps_disks:
        cluster.require_command("cluster", "restore")
    cluster.wait_until_healthy()


def restart_after_disk_loss(cluster: Cluster, lost_brokers: list[Broker]) -> None:
    """Starts all brokers, which must be down, and accepts the loss of the disks of lost_brokers."""
    for broker in lost_brokers:
        broker.wipe_disk()
    cluster.start_brokers(*cluster.brokers)
    time.sleep(10)
    if lost_brokers:
        cluster.accept_losses(lost_brokers)
    cluster.wait_until_healthy()


def create_java_command(cluster, program, class_path=None):
    """Uses the JVM of a running broker, and by default its class path."""
    return [*cluster.get_broker().get_jvm_command("400m", class_path), program]


class LiveClient:
    """A process of LiveClient.java, and the events that it has logged."""

    def __init__(self, cluster, roles, topics):
        self.log_path = cluster.directory / "client.log"
        command = create_java_command(cluster, Path(__file__).with_name("LiveClient.java"))
        command += [cluster.get_bootstrap(), "client", roles, ",".join(topics), "20"]
        with self.log_path.open("w") as log_file:
            self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=log_file)
        cluster.client_processes.append(self.process)
        wait_until("the client is ready", lambda: self.list_events("ready"))

    def list_events(self, kind):
        """Returns the fields after the kind: the topic, the time in milliseconds, and others."""
        lines = self.log_path.read_text().split("\n")[:-1]
        return [line.split("\t")[1:] for line in lines if line.startswith(kind + "\t")]

    def stop_producers(self):
        self.process.stdin.close()
        wait_until("the client has flushed", lambda: self.list_events("flushed"))
