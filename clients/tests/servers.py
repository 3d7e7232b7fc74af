"""Three broker processes with TLS and tokens, and a PostgreSQL server, all on loopback. Each starts
at its first use, and is shared by all tests."""

import atexit
import functools
import os
import secrets
import shutil
import signal
import socket
import ssl
import subprocess
import tempfile
import time
import uuid
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

import httpx
import psycopg

import rangelog

CLIENTS_DIRECTORY = Path(__file__).resolve().parents[1]
LAUNCHER = CLIENTS_DIRECTORY.parent / "bin/rangelog"
WAIT_TIMEOUT = 60
SMALL_CLUSTER_OPTIONS = [
    "--set=warm-up=0s",
    "--set=cluster.shardCount=2",
    "--jvm-option=-XX:TieredStopAtLevel=1",
]


def wait_until(description: str, condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + WAIT_TIMEOUT
    while not condition():
        if time.monotonic() > deadline:
            raise AssertionError(f"timeout after {WAIT_TIMEOUT} s waiting until {description}")
        time.sleep(0.02)


def create_temporary_directory() -> Path:
    directory = tempfile.mkdtemp(prefix="rangelog-python-")
    atexit.register(shutil.rmtree, directory, ignore_errors=True)
    return Path(directory)


class Cluster:
    def __init__(self, *options: str) -> None:
        self.directory = create_temporary_directory() / "cluster"
        self.state_directory = create_temporary_directory()
        atexit.register(self.kill_brokers)
        self.start_brokers("--secure", *options)
        self.urls = (self.directory / "http-urls").read_text().split()
        self.ca_file = str(self.directory / "security/cert.pem")
        self.token = (self.directory / "security/admin.token").read_text().strip()
        self.security_variables = {"RANGELOG_TOKEN": self.token, "RANGELOG_TLS_CA": self.ca_file}
        self.http = httpx.Client(
            headers={"Authorization": f"Bearer {self.token}"},
            verify=ssl.create_default_context(cafile=self.ca_file),
            timeout=WAIT_TIMEOUT,
            trust_env=False,
        )
        atexit.register(self.http.close)

    def start_brokers(self, *options: str) -> None:
        """Starts the brokers that are not running."""
        self.run_cluster_command("up", "--brokers=3", *options)

    def restore_on_new_machines(self) -> None:
        """Starts the brokers on a backup of their data directories, without their former state."""
        self.run_cluster_command("down")
        backup_directory = shutil.copytree(self.directory, create_temporary_directory() / "backup")
        self.start_brokers()
        self.run_cluster_command("down")
        shutil.rmtree(self.directory)
        backup_directory.rename(self.directory)
        self.state_directory = create_temporary_directory()
        self.run_cluster_command("up", expected_exit_code=1)
        self.run_cluster_command("restore")
        self.start_brokers()

    def run_cluster_command(self, *arguments: str, expected_exit_code: int = 0) -> None:
        result = subprocess.run(
            [str(LAUNCHER), "cluster", *arguments, f"--dir={self.directory}"],
            env={**os.environ, "XDG_STATE_HOME": str(self.state_directory)},
            capture_output=True,
            text=True,
        )
        assert result.returncode == expected_exit_code, result.stderr

    def read_process_id(self, broker_id: int) -> int:
        return int((self.directory / f"broker-{broker_id}/pid").read_text())

    def signal_broker(self, broker_id: int, signal_number: int) -> None:
        os.kill(self.read_process_id(broker_id), signal_number)

    def stop_broker(self, broker_id: int, signal_number: int) -> None:
        self.signal_broker(broker_id, signal_number)
        wait_until(f"broker {broker_id} has exited", lambda: not self.is_listening(broker_id))

    def is_listening(self, broker_id: int) -> bool:
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", httpx.URL(self.urls[broker_id]).port)) == 0

    def open_connection(self, broker_id: int) -> ssl.SSLSocket:
        url = httpx.URL(self.urls[broker_id])
        context = ssl.create_default_context(cafile=self.ca_file)
        connection = socket.create_connection((url.host, url.port or 443))
        return context.wrap_socket(connection, server_hostname=url.host)

    def kill_brokers(self) -> None:
        for broker_id in range(3):
            with suppress(FileNotFoundError, ProcessLookupError):
                self.signal_broker(broker_id, signal.SIGKILL)

    def create_client(self, **options: Any) -> rangelog.Client:
        defaults: dict[str, Any] = {"urls": self.urls, "token": self.token, "ca_file": self.ca_file}
        return rangelog.Client(**{**defaults, **options})

    def create_topic(self, name: str = "") -> str:
        name = name or f"test.{uuid.uuid4()}"
        self.send_request("POST", "/topics", {"name": name, "ranges": 4, "autoscale": False})
        return name

    def send_request(self, method: str, path: str, body: Any = None, broker_id: int = 0) -> Any:
        response = self.http.request(method, f"{self.urls[broker_id]}/v1{path}", json=body)
        response.raise_for_status()
        return response.json()


@functools.cache
def get_cluster() -> Cluster:
    return Cluster(*SMALL_CLUSTER_OPTIONS)


@functools.cache
def get_postgres_conninfo() -> str:
    directory = create_temporary_directory()
    password = secrets.token_hex()
    (directory / "password").write_text(password)
    # PostgreSQL refuses to run as root. Debian keeps its programs out of PATH.
    user = "postgres" if os.geteuid() == 0 else None
    if user:
        shutil.chown(directory, user)
    initdb = shutil.which("initdb") or max(Path("/usr/lib/postgresql").glob("*/bin/initdb"))

    def run_program(command_line: str) -> None:
        name, *arguments = command_line.split()
        command = [str(Path(initdb).with_name(name)), *arguments]
        subprocess.run(command, cwd=directory, user=user, stdout=subprocess.DEVNULL, check=True)

    run_program("initdb -D data -U postgres --pwfile password -A md5 -E UTF8 --no-locale --no-sync")
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    (directory / "data/postgresql.auto.conf").write_text(
        f"port = {port}\nlisten_addresses = '127.0.0.1'\nunix_socket_directories = ''\n"
    )
    run_program("pg_ctl start -D data -l server.log")
    atexit.register(run_program, "pg_ctl stop -D data -m immediate")
    return f"postgresql://postgres:{password}@127.0.0.1:{port}/postgres"


def create_schema() -> str:
    """Returns the conninfo of a new, empty schema."""
    schema = f"test_{uuid.uuid4().hex}"
    execute_statement(get_postgres_conninfo(), f"CREATE SCHEMA {schema}")
    return f"{get_postgres_conninfo()}?options=-csearch_path%3D{schema}"


def execute_statement(conninfo: str, statement: str) -> list[tuple[Any, ...]]:
    with psycopg.connect(conninfo) as connection:
        cursor = connection.execute(statement)
        return cursor.fetchall() if cursor.description else []
