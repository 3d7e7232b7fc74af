"""Brokers, a PostgreSQL server and client programs in private network, mount and PID namespaces.

The working directory must be the root of a checkout. The JDBC drivers and HikariCP are taken from
the local Maven repository, which has them after the examples were built once.
"""

import glob
import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

CHECKOUT = Path.cwd()
LIBRARY = Path(__file__).resolve().parent
RANGELOG = str(CHECKOUT / "bin/rangelog")
IS_CONTROL = "--control" in sys.argv
START_TIME = time.monotonic()


def log_step(message):
    print(f"+{time.monotonic() - START_TIME:5.1f} {message}", flush=True)


def poll_condition(condition, timeout_seconds):
    """Returns the first true result of condition, or its last result after timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(0.2)
    return result


def wait_until(description, condition, timeout_seconds=90):
    result = poll_condition(condition, timeout_seconds)
    assert result, f"timeout of {timeout_seconds} s: {description}"
    return result


def stop_process(process, signal_number=signal.SIGTERM):
    if process.poll() is None:
        process.send_signal(signal_number)
    process.wait(timeout=60)


def run_scenario(scenario):
    """Runs scenario(directory), which returns (is_bug_shown, verdict), and exits with 0, 1 or 2."""
    if "SCENARIO_DIRECTORY" not in os.environ:
        directory = tempfile.mkdtemp(prefix="rangelog-groups-")
        try:
            # The build may need the network, which the new namespace lacks.
            class_path = subprocess.run(
                [
                    "bash",
                    "-ec",
                    "root=$PWD; source bin/find-jdk.sh; require_jdk; "
                    'source bin/build-jars.sh; require_build cli; echo "$JAVA_HOME"; echo "$build/*"',
                ],
                stdout=subprocess.PIPE,
                text=True,
                check=True,
            ).stdout.splitlines()
            exit_code = subprocess.run(
                [
                    "unshare",
                    "--map-root-user",
                    "--net",
                    "--mount",
                    "--pid",
                    "--fork",
                    "--mount-proc",
                    "--kill-child",
                    sys.executable,
                    "-B",
                    *sys.argv,
                ],
                env={
                    **os.environ,
                    "SCENARIO_DIRECTORY": directory,
                    "JAVA_HOME": class_path[0],
                    "RANGELOG_JARS": class_path[1],
                    "XDG_STATE_HOME": f"{directory}/state",
                    "RANGELOG_JAVA_OPTIONS": "-XX:ActiveProcessorCount=2 -XX:-UsePerfData",
                },
            ).returncode
        except subprocess.CalledProcessError as error:
            print(f"SETUP FAILED: {error}")
            exit_code = 2
        if os.environ.get("KEEP_DIRECTORY"):
            print(f"kept {directory}", file=sys.stderr)
        else:
            shutil.rmtree(directory, ignore_errors=True)
        sys.exit(exit_code if exit_code in (0, 1) else 2)
    try:
        subprocess.run("ip link set lo up && mount -t tmpfs tmpfs /dev/shm", shell=True, check=True)
        is_bug_shown, verdict = scenario(Path(os.environ["SCENARIO_DIRECTORY"]))
    except Exception as error:
        traceback.print_exc()
        print(f"SETUP FAILED: {error}", flush=True)
        os._exit(2)
    print(f"{'BUG' if is_bug_shown else 'OK'}: {verdict}", flush=True)
    # The exit of process 1 ends every other process of the PID namespace.
    os._exit(int(is_bug_shown))


class Cluster:
    def __init__(self, directory, broker_count=3):
        self.directory = directory
        self.ports = [24000 + index for index in range(broker_count)]
        self.bootstrap = ",".join(f"127.0.0.1:{port}" for port in self.ports[:3])
        self.processes = {}
        self.start_brokers(*range(broker_count))
        wait_until(
            "the brokers listen",
            lambda: all(
                self.send_request("GET", "/healthz", broker_id=index)[0] for index in self.processes
            ),
        )
        self.run_command("cluster", "init")
        self.wait_until_healthy()

    def get_data_directory(self, broker_id):
        return self.directory / f"broker-{broker_id}"

    def start_brokers(self, *broker_ids, environment=None):
        for broker_id in broker_ids:
            with (self.directory / f"broker-{broker_id}.log").open("a") as log_file:
                self.processes[broker_id] = subprocess.Popen(
                    [
                        RANGELOG,
                        "broker",
                        "run",
                        f"--id={broker_id}",
                        f"--rack=rack-{broker_id % 3}",
                        f"--listen=127.0.0.1:{self.ports[broker_id]}",
                        f"--seeds={self.bootstrap}",
                        f"--data-dir={self.get_data_directory(broker_id)}",
                        "--warm-up=0s",
                    ],
                    stdout=log_file,
                    stderr=log_file,
                    env={**os.environ, **(environment or {})},
                )

    def stop_brokers(self, *broker_ids, signal_number=signal.SIGTERM):
        for broker_id in broker_ids:
            self.processes[broker_id].send_signal(signal_number)
        for broker_id in broker_ids:
            self.processes.pop(broker_id).wait(timeout=90)

    def wait_until_healthy(self):
        wait_until(
            "health is ok",
            lambda: all(
                self.send_request("GET", "/v1/health", broker_id=index)[1].get("health") == "ok"
                for index in self.processes
            ),
            120,
        )

    def run_command(self, *arguments, check=True):
        result = subprocess.run(
            [RANGELOG, *map(str, arguments), "--bootstrap", self.bootstrap],
            capture_output=True,
            text=True,
            timeout=150,
        )
        assert not check or result.returncode == 0, f"rangelog {arguments}: {result.stderr}"
        return result

    def send_request(self, method, path, body=None, broker_id=None, timeout_seconds=40):
        """Returns the HTTP status, which is 0 without a response, and the decoded body."""
        port = self.ports[min(self.processes) if broker_id is None else broker_id] + 1000
        connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout_seconds)
        try:
            connection.request(method, path, json.dumps(body) if isinstance(body, dict) else body)
            response = connection.getresponse()
            text = response.read().decode()
            return response.status, json.loads(text) if text.startswith("{") else {"text": text}
        except (OSError, http.client.HTTPException) as error:
            return 0, {"message": str(error)}
        finally:
            connection.close()

    def produce_records(self, topic, records):
        """Returns once every (key, value) of records is acknowledged."""
        body = "\n".join(json.dumps({"key": key, "value": value}) for key, value in records)
        status, response = self.send_request("POST", f"/v1/topics/{topic}/records", body)
        assert status == 200, f"produce returned {status}: {response}"

    def describe_group(self, topic, group):
        return self.send_request("GET", f"/v1/topics/{topic}/groups/{group}")[1]


class Postgres:
    PORT = 25900

    def __init__(self, directory):
        self.directory = directory
        self.programs = Path(max(glob.glob("/usr/lib/postgresql/*/bin"), default=""))
        self.url = f"jdbc:postgresql://127.0.0.1:{self.PORT}/postgres?user=billing"
        # PostgreSQL refuses to run as user 0.
        self.prefix = ["unshare", "--user", "--map-user=1", "--map-group=1"]
        subprocess.run(
            [
                *self.prefix,
                self.programs / "initdb",
                "-D",
                directory / "postgres",
                "-U",
                "billing",
                "-A",
                "trust",
                "-E",
                "UTF8",
                "--no-locale",
                "--no-sync",
            ],
            check=True,
            stdout=subprocess.DEVNULL,
        )
        self.start_server()

    def start_server(self):
        with (self.directory / "postgres.log").open("a") as log_file:
            self.process = subprocess.Popen(
                [
                    *self.prefix,
                    self.programs / "postgres",
                    "-D",
                    self.directory / "postgres",
                    "-p",
                    str(self.PORT),
                    "-k",
                    "",
                ],
                stdout=log_file,
                stderr=log_file,
            )
        wait_until(
            "PostgreSQL accepts connections",
            lambda: self.run_program("pg_isready", check=False).returncode == 0,
        )

    def run_program(self, name, *arguments, stdin=None, check=True):
        result = subprocess.run(
            [
                self.programs / name,
                "-h",
                "127.0.0.1",
                "-p",
                str(self.PORT),
                "-U",
                "billing",
                "-d",
                "postgres",
                *arguments,
            ],
            input=stdin,
            capture_output=True,
            text=True,
            timeout=120,
        )
        assert not check or result.returncode == 0, f"{name}: {result.stderr}"
        return result

    def run_sql(self, script):
        return self.run_program(
            "psql", "-qAt", "-v", "ON_ERROR_STOP=1", stdin=script
        ).stdout.strip()

    def dump_database(self):
        """Returns a script for run_sql that restores all tables."""
        return self.run_program("pg_dump", "--clean").stdout


class JavaPrograms:
    """Compiles source files against the checkout's jars, and starts their classes."""

    def __init__(self, directory, *source_paths):
        self.directory = directory
        self.process_count = 0
        repository = Path(os.environ.get("MAVEN_REPOSITORY", Path.home() / ".m2/repository"))
        jars = [
            max(
                repository.glob(f"{name}/*/*[0-9].jar"),
                default="",
                key=lambda jar: [int(part) for part in jar.parent.name.split(".")],
            )
            for name in (
                "org/postgresql/postgresql",
                "com/zaxxer/HikariCP",
                "org/xerial/sqlite-jdbc",
            )
        ]
        classes = directory / "classes"
        classes.mkdir(exist_ok=True)
        shutil.copy(CHECKOUT / "examples/logback.xml", classes)
        self.class_path = ":".join(
            map(str, [classes, *filter(None, jars), os.environ["RANGELOG_JARS"]])
        )
        subprocess.run(
            [
                f"{os.environ['JAVA_HOME']}/bin/javac",
                "-J-XX:-UsePerfData",
                "-proc:none",
                "-cp",
                self.class_path,
                "-d",
                classes,
                *source_paths,
            ],
            check=True,
        )

    def start_program(self, class_name, *arguments, stdin=None):
        """The result has the further attributes output_path and log_path."""
        self.process_count += 1
        output_path = self.directory / f"program-{self.process_count}.out"
        log_path = output_path.with_suffix(".log")
        with output_path.open("w") as output_file, log_path.open("w") as log_file:
            process = subprocess.Popen(
                [
                    f"{os.environ['JAVA_HOME']}/bin/java",
                    "-XX:+UseSerialGC",
                    "-Xmx256m",
                    "-XX:TieredStopAtLevel=1",
                    "-XX:ActiveProcessorCount=2",
                    "-XX:-UsePerfData",
                    "--enable-native-access=ALL-UNNAMED",
                    "--sun-misc-unsafe-memory-access=allow",
                    "-cp",
                    self.class_path,
                    class_name,
                    *map(str, arguments),
                ],
                stdin=stdin,
                stdout=output_file,
                stderr=log_file,
            )
        process.output_path, process.log_path = output_path, log_path
        return process


class Billing:
    """The unchanged example examples/billing, on its own cluster and database."""

    def __init__(self, directory, *topic_options, extra_sources=()):
        self.programs = JavaPrograms(
            directory, *CHECKOUT.glob("examples/billing/src/main/java/**/*.java"), *extra_sources
        )
        self.database = Postgres(directory)
        self.database.run_sql((CHECKOUT / "examples/billing/schema.sql").read_text())
        self.cluster = Cluster(directory)
        self.cluster.run_command("topic", "create", "charges", *topic_options)
        self.produced_count = 0

    def start_worker(self):
        return self.programs.start_program(
            "io.rangelog.examples.billing.BillingWorker", self.cluster.bootstrap, self.database.url
        )

    def stop_workers(self, *workers):
        for worker in workers:
            stop_process(worker)
        wait_until("the group is empty", lambda: self.describe_group().get("workerCount") == 0)

    def produce_charges(self, charge_count):
        self.cluster.produce_records(
            "charges", [(f"account-{index % 100}", "1") for index in range(charge_count)]
        )
        self.produced_count += charge_count

    def count_charges(self):
        return int(
            self.database.run_sql("SELECT coalesce(sum(charge_count), 0) FROM account_totals")
        )

    def wait_for_charges(self, charge_count):
        wait_until(
            f"{charge_count} charges are billed", lambda: self.count_charges() == charge_count
        )

    def describe_group(self):
        return self.cluster.describe_group("charges", "billing")
