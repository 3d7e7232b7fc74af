"""A PostgreSQL server, and processes that run the loop of docs/develop/python.md on it."""
from harness import *

WORKER_SOURCE = """
import logging, os, rangelog, signal, sys, psycopg
from rangelog.postgres import PostgresStore
url, conninfo, topic, pause_point = sys.argv[1:]
logging.disable(logging.WARNING)

def list_rows(records):
    for index, record in enumerate(records):
        if pause_point == "inside-executemany" and index == len(records) - 1:
            os.kill(os.getpid(), signal.SIGSTOP)
        yield (len(record.value),)

def add_charges(connection, records):
    connection.cursor().executemany("UPDATE accounts SET total = total + %s, record_count = record_count + 1", list_rows(records))
    if pause_point == "after-executemany":
        os.kill(os.getpid(), signal.SIGSTOP)

with rangelog.Client(url) as client, PostgresStore(conninfo) as store:
    store.create_tables()
    worker = client.join_group(topic, "billing", store=store)
    for batch in worker:
        try:
            worker.commit(batch, add_charges)
        except psycopg.Error as error:
            print(topic, type(error).__name__, flush=True)
"""


class Postgres:
    def __init__(self, directory):
        programs = Path(
            shutil.which("initdb") or max(Path("/usr/lib/postgresql").glob("*/bin/initdb"))
        ).parent
        server_directory = directory / "postgres"
        server_directory.mkdir()
        directory.chmod(0o711)
        shutil.chown(server_directory, "postgres")
        for command in (
            ["initdb", "-D", "data", "-A", "trust", "-E", "UTF8", "--no-locale", "--no-sync"],
            [
                "pg_ctl",
                "start",
                "-D",
                "data",
                "-l",
                "server.log",
                "-o",
                "-c listen_addresses=127.0.0.1 -c unix_socket_directories=",
            ],
        ):
            subprocess.run(
                [programs / command[0], *command[1:]],
                cwd=server_directory,
                user="postgres",
                stdout=subprocess.DEVNULL,
                check=True,
            )
        self.run_statements(
            "CREATE ROLE owner; CREATE ROLE worker LOGIN IN ROLE owner; GRANT ALL ON SCHEMA public TO owner; SET ROLE owner;"
            "CREATE TABLE accounts AS SELECT 0 AS total, 0 AS record_count"
        )

    def run_statements(self, statements):
        return subprocess.check_output(
            ["psql", "-qAtX", "postgresql://postgres@127.0.0.1/postgres", "-c", statements],
            text=True,
        ).strip()

    def read_record_count(self):
        return int(self.run_statements("SELECT record_count FROM accounts"))

    def describe_open_transactions(self):
        return self.run_statements(
            "SELECT state, wait_event, date_trunc('second', now() - xact_start) FROM pg_stat_activity"
            " WHERE usename = 'worker' AND xact_start < now() - interval '10 s'"
        )


def start_worker(cluster, topic, pause_point="none"):
    # Without a session of its own, a paused worker gets SIGCONT when the caller's process group is orphaned.
    return subprocess.Popen(
        [
            "/usr/bin/python3",
            "-B",
            "-c",
            WORKER_SOURCE,
            cluster.urls[0],
            "postgresql://worker@127.0.0.1/postgres",
            topic,
            pause_point,
        ],
        start_new_session=True,
        env={**os.environ, "PYTHONPATH": str(ROOT / "clients/python/src")},
    )


def wait_until_paused(process):
    wait_until(
        "the first worker is paused",
        lambda: "State:\tT" in Path(f"/proc/{process.pid}/status").read_text(),
    )
