"""Brokers with TLS, tokens and a Kafka listener, and clients for the command line, HTTPS and Kafka."""
import http.client
import json
import os
import shutil
import socket
import ssl
import struct
import subprocess
import sys
import time  # noqa: F401
from pathlib import Path

CASES_DIRECTORY = Path(__file__).resolve().parents[2]
sys.path[1:1] = [str(CASES_DIRECTORY / "contracts/lib"), str(CASES_DIRECTORY / "limits/lib")]
import kafka_wire
from harness import (  # noqa: F401
    IS_CONTROL,
    RANGELOG,
    ROOT,
    find_java,
    log_step,
    poll_until,
    run_case,
    wait_until,
)

NATIVE_PORT, HTTP_PORT, KAFKA_PORT = 7400, 8400, 9400
ALL_RIGHTS = ["--admin=*", "--produce=*", "--consume=*", "--cluster-admin"]
KEY_OPTIONS = "-x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 30"
CLIENT_JAVA_OPTIONS = "-XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"


def run_program(*arguments, stdin="", timeout_seconds=100):
    return subprocess.run(
        [RANGELOG, *map(str, arguments)],
        input=stdin,
        capture_output=True,
        text=True,
        timeout=timeout_seconds,
        env={**os.environ, "RANGELOG_JAVA_OPTIONS": CLIENT_JAVA_OPTIONS},
    )


class TokenCluster:
    """Each broker has its own copy of tokens_path, which copy_tokens replaces atomically. The token "ops" has all rights."""

    def __init__(
        self, directory, broker_count=3, broker_options=(), first_host_index=10, log_level="info"
    ):
        directory.mkdir(exist_ok=True)
        self.directory, self.broker_options, self.log_level = (
            directory,
            list(broker_options),
            log_level,
        )
        self.hosts = [f"127.0.0.{first_host_index + index}" for index in range(broker_count)]
        self.bootstrap = ",".join(f"{host}:{NATIVE_PORT}" for host in self.hosts)
        self.tokens_path, self.ca_path = directory / "tokens", directory / "ca.pem"
        self.tokens, self.processes = {}, {}
        alternative_names = ",".join(f"IP:{host}" for host in self.hosts)
        subprocess.run(
            [
                "sh",
                "-ec",
                f"openssl req {KEY_OPTIONS} -subj /CN=CA -keyout ca.key -out ca.pem;"
                f"openssl req {KEY_OPTIONS} -CA ca.pem -CAkey ca.key -subj /CN=broker -addext subjectAltName={alternative_names}"
                " -addext basicConstraints=CA:FALSE -addext extendedKeyUsage=serverAuth,clientAuth -keyout broker.key -out broker.pem",
            ],
            cwd=directory,
            check=True,
            stderr=subprocess.DEVNULL,
        )
        self.tls_context = ssl.create_default_context(cafile=self.ca_path)
        self.tls_context.verify_flags &= ~ssl.VERIFY_X509_STRICT

    def create_token(self, name, *options, label=None, is_checked=True):
        """Stores the new token in self.tokens under label, which defaults to name. Returns the command's result."""
        result = run_program("token", "create", name, f"--tokens-file={self.tokens_path}", *options)
        log_step(
            f"token create {name} {' '.join(options)}: exit code {result.returncode} {result.stderr.strip()}"
        )
        assert (
            result.returncode == 0 or not is_checked
        ), f"token create {name} failed: {result.stderr}"
        if result.returncode == 0:
            self.tokens[label or name] = result.stdout.strip()
            (self.directory / f"{label or name}.token").write_text(result.stdout)
        return result

    def edit_token_lines(self, name, edit_line):
        """Replaces each line of the token name with edit_line(line), and deletes it if that is None."""
        lines = [
            edit_line(line) if line.split(" ")[0] == name else line
            for line in self.tokens_path.read_text().splitlines()
        ]
        self.tokens_path.write_text("".join(f"{line}\n" for line in lines if line is not None))

    def copy_tokens(self, broker_ids=None):
        for broker_id in range(len(self.hosts)) if broker_ids is None else broker_ids:
            shutil.copy(self.tokens_path, self.directory / "tokens.new")
            os.replace(self.directory / "tokens.new", self.directory / f"tokens-{broker_id}")

    def reload_tokens(self):
        """Copies tokens_path to all brokers, and returns when each has logged that it has loaded the file."""
        counts = {
            broker_id: self.read_log(broker_id).count(" tokens from ")
            for broker_id in self.processes
        }
        self.copy_tokens()
        wait_until(
            "the brokers have loaded the tokens",
            lambda: all(
                self.read_log(broker_id).count(" tokens from ") > count
                for broker_id, count in counts.items()
            ),
            20,
        )

    def read_log(self, broker_id):
        return (self.directory / f"broker-{broker_id}.log").read_text(errors="replace")

    def start_broker(self, broker_id, is_secured=True, launcher=RANGELOG):
        host = self.hosts[broker_id]
        security_options = [
            "--tls-cert=broker.pem",
            "--tls-key=broker.key",
            "--tls-ca=ca.pem",
            f"--tokens-file=tokens-{broker_id}",
        ]
        with (self.directory / f"broker-{broker_id}.log").open("a") as log_file:
            self.processes[broker_id] = subprocess.Popen(
                [
                    launcher,
                    "broker",
                    "run",
                    f"--id={broker_id}",
                    f"--rack=rack-{broker_id % 3}",
                    f"--listen={host}:{NATIVE_PORT}",
                    *([f"--kafka-listen={host}:{KAFKA_PORT}"] if launcher == RANGELOG else []),
                    f"--seeds={self.bootstrap}",
                    f"--data-dir=data-{broker_id}",
                    *(security_options if is_secured else []),
                    "--warm-up=0s",
                    *self.broker_options,
                ],
                cwd=self.directory,
                stdout=log_file,
                stderr=log_file,
                env={
                    **os.environ,
                    "RANGELOG_LOG_LEVEL": self.log_level,
                    "RANGELOG_JAVA_OPTIONS": "-Xmx1g -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1",
                },
            )

    def kill_broker(self, broker_id):
        process = self.processes.pop(broker_id)
        process.kill()
        process.wait()

    def is_listening(self, broker_id):
        assert (
            self.processes[broker_id].poll() is None
        ), f"broker {broker_id} has exited: {self.read_log(broker_id)[-600:]}"
        return (
            self.send_request(None, "GET", "/healthz", broker_id=broker_id, timeout_seconds=2)[0]
            != 0
        )

    def form_cluster(self, *topics):
        if "ops" not in self.tokens:
            self.create_token("ops", *ALL_RIGHTS)
        self.copy_tokens()
        for broker_id in range(len(self.hosts)):
            self.start_broker(broker_id)
        wait_until("the brokers listen", lambda: all(map(self.is_listening, self.processes)))
        result = self.run_command("ops", "cluster", "init")
        assert result.returncode == 0, f"cluster init failed: {result.stderr}"
        self.wait_until_ready()
        for topic in topics:
            self.call_api("ops", "POST", "/v1/topics", {"name": topic})

    def wait_until_ready(self):
        wait_until(
            "the brokers are ready",
            lambda: all(
                self.send_request(None, "GET", "/readyz", broker_id=broker_id)[0] == 200
                for broker_id in self.processes
            ),
        )

    def get_client_options(self, label):
        return [
            f"--bootstrap={self.bootstrap}",
            f"--tls-ca={self.ca_path}",
            f"--token-file={self.directory}/{label}.token",
        ]

    def run_command(self, label, *arguments, **options):
        return run_program(*arguments, *self.get_client_options(label), **options)

    def open_request(self, label, method, path, body=None, broker_id=0, timeout_seconds=40):
        """Returns the connection, on which the request has been sent."""
        connection = http.client.HTTPSConnection(
            self.hosts[broker_id], HTTP_PORT, timeout=timeout_seconds, context=self.tls_context
        )
        connection.request(
            method,
            path,
            json.dumps(body) if isinstance(body, dict) else body,
            {"Authorization": f"Bearer {self.tokens[label]}"} if label else {},
        )
        return connection

    def send_request(self, label, method, path, body=None, **options):
        """Returns the HTTP status, which is 0 without a response, and the body, which is decoded if it is JSON."""
        try:
            connection = self.open_request(label, method, path, body, **options)
            try:
                response = connection.getresponse()
                text = response.read().decode()
            finally:
                connection.close()
        except (OSError, http.client.HTTPException) as error:
            return 0, str(error)
        return response.status, json.loads(text) if text.startswith("{") else text

    def call_api(self, label, method, path, body=None, **options):
        status, response = self.send_request(label, method, path, body, **options)
        assert (
            200 <= status < 300
        ), f"{method} {path} of token {label} returned {status}: {response}"
        return response

    def read_records(self, topic, label="ops", query=""):
        records, response = [], self.call_api(
            label, "GET", f"/v1/topics/{topic}/records?untilEnd{query}"
        )
        while True:
            records += response["records"]
            if response["atEnd"]:
                return records
            response = self.call_api(
                label,
                "GET",
                f"/v1/topics/{topic}/records?cursor={response['cursor']}&end={response['end']}{query}",
            )

    def open_kafka_connection(self, label, broker_id=0, timeout_seconds=40):
        """Returns a connection that has passed SASL/PLAIN, or raises PermissionError."""
        host = self.hosts[broker_id]
        connection = self.tls_context.wrap_socket(
            socket.create_connection((host, KAFKA_PORT), timeout_seconds), server_hostname=host
        )
        call_kafka(connection, kafka_wire.encode_request(17, 1, kafka_wire.encode_string("PLAIN")))
        credentials = f"\0user\0{self.tokens[label]}".encode()
        response = call_kafka(
            connection,
            kafka_wire.encode_request(36, 1, struct.pack(">i", len(credentials)) + credentials),
        )
        if response[:2] != b"\0\0":
            connection.close()
            raise PermissionError(
                f"SaslAuthenticate returned error code {struct.unpack_from('>h', response)[0]}"
            )
        return connection


def call_kafka(connection, request):
    connection.sendall(request)
    return kafka_wire.read_response(connection)


def produce_with_kafka(connection, topic, key, value, **batch_options):
    """Returns the Kafka error code of a batch with one record."""
    batch = kafka_wire.encode_batch([kafka_wire.encode_record(key, value)], **batch_options)
    return kafka_wire.parse_first_produce_error(
        call_kafka(connection, kafka_wire.encode_produce_request({topic: [batch]}))
    )


def format_lines(records):
    return "".join(json.dumps(record) + "\n" for record in records)
