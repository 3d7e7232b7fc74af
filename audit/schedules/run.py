"""Runs one schedule. `bin/audit schedule` starts this in a new network namespace."""

import importlib
import shutil
import signal
import sys
import traceback
from pathlib import Path

from cluster import Cluster, log_step

SCHEDULES = {
    name.removeprefix("run_"): function
    for path in sorted(Path(__file__).parent.glob("*_schedules.py"))
    for name, function in vars(importlib.import_module(path.stem)).items()
    if name.startswith("run_") and function.__module__ == path.stem
}


def run_schedule(directory, name, arguments):
    """Returns whether the schedule passed. A failure keeps the data directories."""
    directory.mkdir(parents=True)
    cluster = Cluster(directory)
    failures = []

    def run_step(step):
        try:
            step()
        except Exception as error:
            traceback.print_exc()
            failures.append(repr(error))

    try:
        run_step(lambda: SCHEDULES[name](cluster, *arguments))
        for topic in cluster.topics:
            topic.stopped.set()
        if not failures:
            for topic in cluster.topics:
                run_step(topic.check_history)
        if failures:
            (directory / "status").write_text(cluster.run_command("cluster", "status").stdout)
    finally:
        for process in cluster.client_processes:
            process.kill()
        for broker in cluster.brokers + cluster.foreign_brokers:
            run_step(broker.kill_process)
    if not failures:
        for path in [*directory.glob("*/data"), *directory.glob("*/backup-*")]:
            shutil.rmtree(path)
    log_step(f"FAILED {failures}" if failures else "PASSED")
    return not failures


if __name__ == "__main__":
    if len(sys.argv) < 3 or sys.argv[2] not in SCHEDULES:
        sys.exit(
            "Usage: audit schedule DIRECTORY NAME [ARGUMENT...]\n"
            + "\n".join(f"  {name}: {function.__doc__}" for name, function in SCHEDULES.items())
        )
    # A termination then ends the child processes, as an interrupt does.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    sys.exit(0 if run_schedule(Path(sys.argv[1]).resolve(), sys.argv[2], sys.argv[3:]) else 1)
