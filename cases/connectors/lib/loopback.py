"""Extends field/lib/field_cluster.py, whose names it exports."""
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).absolute().parent / "../../field/lib"))
from field_cluster import *  # noqa: F401

# JVMs of different PID namespaces compete for one performance data file, and the loser prints a warning to its standard output.
os.environ.setdefault("JAVA_TOOL_OPTIONS", "-XX:-UsePerfData")


def start_single_broker(cluster):
    """Returns the address of the broker's Kafka listener."""
    del cluster.brokers[1:]
    address = cluster.enable_kafka()
    cluster.brokers[0].start_process()
    cluster.run_command("cluster", "init", "--timeout=90s")
    return address
