"""The billing example and its database."""

import os
import subprocess
from pathlib import Path

from restore_steps import *

DATABASE_URL = "postgresql://127.0.0.1/postgres?user=billing"
BILLING_JAR = CHECKOUT / "examples/billing/target/billing.jar"
WORKER_CLASS = "io.rangelog.examples.billing.BillingWorker"


def run_sql(script, check=True):
    command = ["psql", DATABASE_URL, "-qAt", "-v", "ON_ERROR_STOP=1"]
    return subprocess.run(command, input=script, capture_output=True, text=True, check=check).stdout


def start_database(cluster):
    programs = max(Path("/usr/lib/postgresql").glob("*/bin"))
    # PostgreSQL refuses to run as user 0.
    prefix = ["unshare", "--user", "--map-user=1", "--map-group=1"]
    os.environ["PGDATA"] = str(cluster.directory / "postgres")
    subprocess.run(
        [*prefix, programs / "initdb", "-U", "billing", "-A", "trust", "--no-sync"],
        check=True,
        stdout=subprocess.DEVNULL,
    )
    cluster.client_processes.append(
        subprocess.Popen([*prefix, "--ipc", programs / "postgres", "-k", ""])
    )
    wait_until("PostgreSQL answers", lambda: run_sql("SELECT 1", check=False))
    run_sql((CHECKOUT / "examples/billing/schema.sql").read_text())


def count_charges():
    return int(run_sql("SELECT coalesce(sum(charge_count), 0) FROM account_totals"))


def start_billing_cluster(cluster: Cluster) -> None:
    if not BILLING_JAR.exists():
        raise SetupError(
            f"{BILLING_JAR} is missing; examples/billing/README.md has the command that builds it"
        )
    start_database(cluster)
    cluster.form_cluster(3)
    create_default_topic(cluster, "charges")


def start_program(cluster: Cluster, program: str | Path, *arguments: int) -> subprocess.Popen:
    command = [
        *create_java_command(cluster, program, BILLING_JAR),
        cluster.get_bootstrap(),
        f"jdbc:{DATABASE_URL}",
    ]
    cluster.client_processes.append(subprocess.Popen([*command, *map(str, arguments)]))
    return cluster.client_processes[-1]


def produce_charges(cluster: Cluster, count: int) -> None:
    lines = "\n".join(f'{{"key": "account-{index % 100}", "value": "1"}}' for index in range(count))
    cluster.get_broker().require_response("POST", "/v1/topics/charges/records", lines)


def bill_first_charges(cluster: Cluster, count: int) -> None:
    """Returns once a worker has billed count charges, and has left the group."""
    worker = start_program(cluster, WORKER_CLASS)
    produce_charges(cluster, count)
    wait_until(f"{count} charges are billed", lambda: count_charges() == count)
    worker.terminate()
    group_path = "/v1/topics/charges/groups/billing"
    wait_until(
        "the group is empty",
        lambda: cluster.get_broker().require_response("GET", group_path)["workerCount"] == 0,
    )
