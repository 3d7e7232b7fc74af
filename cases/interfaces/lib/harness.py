"""Broker processes in private namespaces, and an HTTP client for them.

The working directory must be the root of a checkout.
"""

import http.client
import json
import os
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

RANGELOG = str(Path.cwd() / "bin/rangelog")
IS_CONTROL = "--control" in sys.argv
BASE_PORT = 26000
START_TIME = time.monotonic()


def log_step(message):
    print(f"+{time.monotonic() - START_TIME:6.1f} {message}", flush=True)


def wait_until(description, condition, timeout_seconds=120):
    deadline = time.monotonic() + timeout_seconds
    while not (result := condition()):
        assert time.monotonic() < deadline, f"timeout after {timeout_seconds} s: {description}"
        time.sleep(0.2)
    return result


def run_scenario(scenario):
    """Runs scenario(directory), which returns (is_promise_kept, verdict), and exits with 0, 1 or 2."""
    if "SCENARIO_DIRECTORY" not in os.environ:
        # A build may need the network, which the new namespace lacks.
        if subprocess.run([RANGELOG, "--version"], stdout=subprocess.DEVNULL).returncode:
            print("SETUP FAILED: bin/rangelog does not start")
            sys.exit(2)
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        directory = tempfile.mkdtemp(prefix="rangelog-scenario-")
        try:
            # The end of the PID namespace ends every process of the scenario.
            exit_code = subprocess.run(
                [
                    "unshare",
                    *([] if os.getuid() == 0 else ["--map-root-user"]),
                    "--net",
                    "--mount",
                    "--pid",
                    "--fork",
                    "--kill-child",
                    "--mount-proc",
                    sys.executable,
                    "-B",
                    *sys.argv,
                ],
                env={**os.environ, "SCENARIO_DIRECTORY": directory},
            ).returncode
        finally:
            shutil.rmtree(directory, ignore_errors=True)
        sys.exit({0: 0, 11: 1}.get(exit_code, 2))
    try:
        subprocess.run("ip link set lo up && mount -t tmpfs tmpfs /dev/shm", shell=True, check=True)
        # Without an interface that has a MAC address, every client logs a warning.
        subprocess.run(
            "ip link add bridge0 type bridge && ip address add 192.0.2.1/24 dev bridge0"
            " && ip link set bridge0 up",
            shell=True,
        )
        is_promise_kept, verdict = scenario(Path(os.environ["SCENARIO_DIRECTORY"]))
    except Exception as error:
        traceback.print_exc()
        print(f"SETUP FAILED: {error!r}", flush=True)
        os._exit(2)
    print(f"{'PASS' if is_promise_kept else 'BUG'}: {verdict}", flush=True)
    os._exit(0 if is_promise_kept else 11)


def create_authority(directory, name):
    subprocess.run(
        [
            "openssl",
            "req",
            "-x509",
            "-newkey",
            "ec",
            "-pkeyopt",
            "ec_paramgen_curve:P-256",
            "-nodes",
            "-days",
            "30",
            "-subj",
            f"/CN={name}",
            "-keyout",
            directory / f"{name}.key",
            "-out",
            directory / f"{name}.pem",
        ],
        check=True,
        capture_output=True,
    )


def create_certificate(directory, name, authority_name):
    subprocess.run(
        [
            "openssl",
            "req",
            "-x509",
            "-newkey",
            "ec",
            "-pkeyopt",
            "ec_paramgen_curve:P-256",
            "-nodes",
            "-days",
            "30",
            "-CA",
            directory / f"{authority_name}.pem",
            "-CAkey",
            directory / f"{authority_name}.key",
            "-subj",
            f"/CN={name}",
            "-addext",
            "subjectAltName=IP:127.0.0.1",
            "-addext",
            "basicConstraints=CA:FALSE",
            "-addext",
            "extendedKeyUsage=serverAuth,clientAuth",
            "-keyout",
            directory / f"{name}.key",
            "-out",
            directory / f"{name}.pem",
        ],
        check=True,
        capture_output=True,
    )


class Cluster:
    def __init__(self, directory, broker_count=3, is_secure=False, options=()):
        self.directory, self.is_secure, self.options = directory, is_secure, list(options)
        self.broker_count = broker_count
        self.ports = [BASE_PORT + index for index in range(broker_count)]
        self.bootstrap = ",".join(f"127.0.0.1:{port}" for port in self.ports)
        self.processes = [None] * broker_count
        self.environment = {
            **os.environ,
            "RANGELOG_BOOTSTRAP": self.bootstrap,
            "XDG_STATE_HOME": str(directory / "state"),
        }
        self.admin_token = None
        self.tokens_files = [directory / "tokens"] * broker_count
        if is_secure:
            create_authority(directory, "authority")
            for name in ("ca.pem", "client-ca.pem"):
                shutil.copy(directory / "authority.pem", directory / name)
            for index in range(broker_count):
                create_certificate(directory, f"broker-{index}", "authority")
            self.admin_token = self.create_token(
                "ops", "--admin=*", "--produce=*", "--consume=*", "--cluster-admin"
            )
            self.environment.update(
                RANGELOG_TLS_CA=str(directory / "client-ca.pem"), RANGELOG_TOKEN=self.admin_token
            )
            self.tls_context = ssl.create_default_context(cafile=directory / "client-ca.pem")

    def create_token(self, name, *rights):
        return self.run_checked(
            "token", "create", name, f"--tokens-file={self.directory}/tokens", *rights
        ).strip()

    def start_cluster(self):
        for index in range(self.broker_count):
            self.start_broker(index)
        self.run_checked(
            "cluster", "init", f"--bootstrap=127.0.0.1:{self.ports[0]}", "--timeout=120s"
        )
        for index in range(self.broker_count):
            self.wait_for_broker(index)
        self.wait_for_health()
        log_step("the cluster is ready")
        return self

    def wait_for_broker(self, index):
        wait_until(
            f"broker {index} is ready",
            lambda: self.send_request("GET", "/readyz", index=index)[0] == 200,
        )

    def wait_for_health(self):
        wait_until(
            "health is ok",
            lambda: json.loads(self.run_checked("cluster", "status", "--json"))["health"] == "ok",
        )

    def start_broker(self, index):
        directory = self.directory
        tls_options = (
            [
                f"--tls-cert={directory}/broker-{index}.pem",
                f"--tls-key={directory}/broker-{index}.key",
                f"--tls-ca={directory}/ca.pem",
                f"--tokens-file={self.tokens_files[index]}",
            ]
            if self.is_secure
            else []
        )
        with (directory / f"broker-{index}.log").open("a") as log_file:
            self.processes[index] = subprocess.Popen(
                [
                    RANGELOG,
                    "broker",
                    "run",
                    f"--id={index}",
                    f"--rack=rack-{index % 3}",
                    f"--listen=127.0.0.1:{self.ports[index]}",
                    f"--seeds={self.bootstrap}",
                    f"--data-dir={directory}/data-{index}",
                    "--warm-up=0s",
                    *tls_options,
                    *self.options,
                ],
                stdout=log_file,
                stderr=log_file,
                env=self.environment,
            )

    def stop_broker(self, index, signal_number=signal.SIGKILL):
        self.processes[index].send_signal(signal_number)
        self.processes[index].wait(90)

    def read_log(self, index):
        return (self.directory / f"broker-{index}.log").read_text(errors="replace")

    def run_command(self, *arguments, stdin=b"", environment=None, timeout_seconds=180):
        result = subprocess.run(
            [RANGELOG, *map(str, arguments)],
            input=stdin,
            capture_output=True,
            env={**self.environment, **(environment or {})},
            timeout=timeout_seconds,
        )
        return result.returncode, result.stdout.decode(), result.stderr.decode(errors="replace")

    def run_checked(self, *arguments, **options):
        exit_code, output, errors = self.run_command(*arguments, **options)
        assert exit_code == 0, f"{arguments}: exit code {exit_code}: {errors[-1000:]}"
        return output

    def open_connection(self, index=0, timeout_seconds=100):
        port = self.ports[index] + 1000
        if self.is_secure:
            return http.client.HTTPSConnection(
                "127.0.0.1", port, timeout=timeout_seconds, context=self.tls_context
            )
        return http.client.HTTPConnection("127.0.0.1", port, timeout=timeout_seconds)

    def send_request(
        self, method, path, body=None, index=0, token=None, connection=None, timeout_seconds=100
    ):
        """Returns the status and the parsed body. The status is 0 after a connection failure."""
        owns_connection = connection is None
        connection = connection or self.open_connection(index, timeout_seconds)
        token = self.admin_token if token is None else token
        try:
            connection.request(
                method,
                path,
                json.dumps(body) if isinstance(body, dict) else body,
                {"Authorization": f"Bearer {token}"} if token else {},
            )
            response = connection.getresponse()
            content = response.read()
            is_json = response.getheader("content-type") == "application/json"
            return response.status, json.loads(content) if is_json else content
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            return 0, {"code": type(error).__name__, "message": str(error)}
        finally:
            if owns_connection:
                connection.close()

    def send_checked(self, method, path, body=None, **options):
        status, content = self.send_request(method, path, body, **options)
        assert status in (200, 201), f"{method} {path[:200]}: {status} {content}"
        return content


def encode_lines(records):
    """Returns the JSON Lines of (key, value) pairs."""
    return "".join(
        json.dumps({"key": key, "value": value}) + "\n" for key, value in records
    ).encode()
