"""Runs a case on the checkout in the working directory, in new network, mount and PID namespaces."""
import http.client
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

IS_CONTROL = "--control" in sys.argv
ROOT = Path.cwd()
RANGELOG = str(ROOT / "bin/rangelog")
START_TIME = time.monotonic()
SMALL_CLUSTER_OPTIONS = [
    "--set=warm-up=0s",
    "--set=cluster.shardCount=2",
    "--jvm-option=-XX:TieredStopAtLevel=1",
    "--jvm-option=-Xmx512m",
]
FAST_ROLL_OPTION = "--set=coordinator.maintenance.rollAgeNanos=3s"


def log_step(message):
    print(f"+{time.monotonic() - START_TIME:.1f} {message}", flush=True)


def poll_until(condition, timeout_seconds, interval_seconds=0.5):
    """Returns the first true result of condition, or None after timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := condition()):
        if time.monotonic() >= deadline:
            return None
        time.sleep(interval_seconds)
    return result


def wait_until(description, condition, timeout_seconds=60):
    result = poll_until(condition, timeout_seconds)
    assert result, f"timeout after {timeout_seconds} s: {description}"
    log_step(description)
    return result


def run_rangelog(*arguments, stdin="", is_checked=True, timeout_seconds=100):
    result = subprocess.run(
        [RANGELOG, *map(str, arguments)],
        input=stdin,
        capture_output=True,
        text=True,
        timeout=timeout_seconds,
    )
    log_step(
        f"rangelog {' '.join(map(str, arguments[:3]))}: exit code {result.returncode} {result.stderr.strip()[-300:]}"
    )
    assert (
        result.returncode == 0 or not is_checked
    ), f"rangelog {arguments[:2]} failed: {result.stderr[-600:]}"
    return result


class LocalCluster:
    """The plaintext brokers of one `cluster up`."""

    def __init__(self, directory, *options, broker_count=3):
        self.directory = directory
        self.bootstrap = run_rangelog(
            "cluster",
            "up",
            f"--dir={directory}",
            f"--brokers={broker_count}",
            *SMALL_CLUSTER_OPTIONS,
            *options,
        ).stdout.strip()
        self.urls = (directory / "http-urls").read_text().split()

    def run_command(self, *arguments, **options):
        return run_rangelog(*arguments, f"--bootstrap={self.bootstrap}", **options)

    def stop_brokers(self):
        run_rangelog("cluster", "down", f"--dir={self.directory}")

    def send_request(self, method, path, body=None, timeout_seconds=40):
        """Returns the decoded response of broker 0, whatever its status."""
        connection = http.client.HTTPConnection(
            self.urls[0].removeprefix("http://"), timeout=timeout_seconds
        )
        try:
            connection.request(method, path, json.dumps(body) if isinstance(body, dict) else body)
            text = connection.getresponse().read().decode()
            return json.loads(text) if text.startswith("{") else text
        finally:
            connection.close()

    def produce_records(self, topic, records, query=""):
        response = self.send_request(
            "POST", f"/v1/topics/{topic}/records{query}", "\n".join(map(json.dumps, records))
        )
        assert "code" not in response, f"produce to {topic} failed: {response}"
        return response

    def get_health(self):
        return self.send_request("GET", "/v1/health")

    def describe_topic(self, topic):
        return self.send_request("GET", f"/v1/topics/{topic}")

    def wait_until_healthy(self):
        wait_until("health is ok", lambda: self.get_health().get("health") == "ok")

    def wait_until_released(self, topic):
        """Returns once the records of topic are only in the archive."""

        def is_released():
            description = self.describe_topic(topic)
            return 0 < 10 * int(description["localBytes"]) + 1 < int(description["archivedBytes"])

        wait_until(f"the streams of {topic} are released", is_released)

    def start_consumer(self, topic, *options):
        return ConsumerProcess(self, topic, options)


class ConsumerProcess:
    """A process of `rangelog consume --until-end`."""

    def __init__(self, cluster, topic, options):
        self.output_file, self.error_file = (tempfile.TemporaryFile("a+") for _ in range(2))
        self.process = subprocess.Popen(
            [
                RANGELOG,
                "consume",
                topic,
                "--until-end",
                f"--bootstrap={cluster.bootstrap}",
                *options,
            ],
            stdout=self.output_file,
            stderr=self.error_file,
        )

    def has_exited(self):
        return self.process.poll() is not None

    def read_records(self):
        self.output_file.seek(0)
        return [json.loads(line) for line in self.output_file if line.endswith("\n")]

    def read_errors(self):
        self.error_file.seek(0)
        return self.error_file.read().strip()


def create_records(first_index, record_count, value_bytes=400):
    """Returns records with distinct keys and incompressible values."""
    return [
        {"key": f"parcel-{index}", "value": os.urandom(value_bytes // 2).hex()}
        for index in range(first_index, first_index + record_count)
    ]


def read_code_blocks(page_path, language):
    """Returns the fenced blocks of one language in a page of the manual."""
    return re.findall(rf"```{language}\n(.*?)```", (ROOT / page_path).read_text(), re.DOTALL)


def find_java():
    return (
        subprocess.check_output(
            ["bash", "-c", "source bin/find-jdk.sh; require_jdk; echo $JAVA_HOME"], text=True
        ).strip()
        + "/bin/java"
    )


def build_typescript_client(directory):
    subprocess.run(
        [
            "bash",
            "-ec",
            "source ../../bin/install-npm-packages.sh; install_npm_packages; npx --no-install tsc",
        ],
        cwd=ROOT / "clients/typescript",
        check=True,
    )


def install_current_python(directory):
    """Sets CASE_PYTHON to a Python 3.13 with a current httpx, unless the variable is set."""
    if "CASE_PYTHON" not in os.environ:
        subprocess.run(
            [
                "micromamba",
                "create",
                "-y",
                "-q",
                "-p",
                directory / "python",
                "-c",
                "conda-forge",
                "python=3.13",
                "httpx",
                "msgpack-python",
            ],
            check=True,
            stdout=subprocess.DEVNULL,
        )
        os.environ["CASE_PYTHON"] = str(directory / "python/bin/python")


def run_python_client(source, *arguments, interpreter="/usr/bin/python3", timeout_seconds=100):
    """Runs source with the checkout's package rangelog, and returns its stdout."""
    return subprocess.run(
        [interpreter, "-B", "-c", source, *map(str, arguments)],
        check=True,
        text=True,
        stdout=subprocess.PIPE,
        timeout=timeout_seconds,
        env={**os.environ, "PYTHONPATH": str(ROOT / "clients/python/src")},
    ).stdout.strip()


def run_typescript_client(source, *arguments, timeout_seconds=100):
    """Runs the module source, which may import "rangelog" and "pg", and returns its stdout."""
    return subprocess.run(
        ["node", "--input-type=module", "-e", source, *map(str, arguments)],
        check=True,
        text=True,
        stdout=subprocess.PIPE,
        timeout=timeout_seconds,
        cwd=ROOT / "clients/typescript",
    ).stdout.strip()


def run_case(check, *preparations):
    """Exits with 1 if check(directory) returns (True, verdict), with 0 for (False, verdict), else with 2.

    Each of preparations is called with the directory before the network namespace is entered.
    """
    try:
        if "CASE_DIRECTORY" not in os.environ:
            sys.exit(run_in_namespaces(preparations))
        # The JVM's statistics files are named by PID, and Netty warns unless an interface has a MAC address.
        subprocess.run(
            [
                "sh",
                "-ec",
                "ip link set lo up; mount -t tmpfs tmpfs /dev/shm; mkdir -p /tmp/hsperfdata_root;"
                "mount -t tmpfs -o mode=755 tmpfs /tmp/hsperfdata_root; ip link add name bridge0 type bridge;"
                "ip address add 192.0.2.1/24 dev bridge0",
            ],
            check=True,
        )
        is_broken, verdict = check(Path(os.environ["CASE_DIRECTORY"]))
        exit_code, verdict = (1, f"BUG: {verdict}") if is_broken else (0, f"OK: {verdict}")
    except Exception as error:
        traceback.print_exc()
        exit_code, verdict = 2, f"SETUP FAILED: {error}"
    sys.stderr.flush()
    print(verdict, flush=True)
    # PID 1 then exits too, which ends all processes of its PID namespace.
    os._exit(exit_code)


def run_in_namespaces(preparations):
    directory = Path(tempfile.mkdtemp(prefix="rangelog-case-"))
    try:
        subprocess.run([RANGELOG, "--version"], stdout=subprocess.DEVNULL, check=True)
        for prepare in preparations:
            prepare(directory)
        (directory / "tmp").mkdir()
        environment = {
            name: value
            for name, value in os.environ.items()
            if not name.startswith(("AWS_", "RANGELOG_")) and not name.lower().endswith("_proxy")
        }
        environment.update(
            CASE_DIRECTORY=str(directory),
            TMPDIR=str(directory / "tmp"),
            XDG_STATE_HOME=str(directory / "state"),
            AWS_EC2_METADATA_DISABLED="true",
            AWS_ACCESS_KEY_ID="case-key",
            AWS_SECRET_ACCESS_KEY="case-secret",
            AWS_CONFIG_FILE=str(directory / "aws-config"),
            AWS_SHARED_CREDENTIALS_FILE=str(directory / "aws-credentials"),
        )
        user_options = [] if os.geteuid() == 0 else ["--map-root-user"]
        # The shell is PID 1, so that it reaps the detached brokers.
        return subprocess.run(
            [
                "unshare",
                *user_options,
                "--net",
                "--mount",
                "--pid",
                "--fork",
                "--kill-child",
                "--mount-proc",
                "bash",
                "-c",
                '"$@"; exit $?',
                "bash",
                sys.executable,
                "-B",
                *sys.argv,
            ],
            env=environment,
        ).returncode
    finally:
        shutil.rmtree(directory, ignore_errors=True)
