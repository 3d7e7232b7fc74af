"""Several clusters on loopback addresses in one case of contracts/lib/harness.py, optionally with TLS, tokens, S3 and clock steps."""
import http.client
import json
import os
import re
import signal
import ssl
import struct
import subprocess
import sys
import time
import urllib.parse
from datetime import datetime, timezone
from pathlib import Path

sys.dont_write_bytecode = True
CASES_DIRECTORY = Path(__file__).resolve().parents[2]
sys.path += [str(CASES_DIRECTORY / area / "lib") for area in ("contracts", "connectors")]
from harness import *

S3_PORT = 8333


def format_time(unix_seconds):
    return datetime.fromtimestamp(unix_seconds, timezone.utc).isoformat().replace("+00:00", "Z")


def parse_time(text):
    return datetime.fromisoformat(text.rstrip("Z")[:26] + "+00:00").timestamp()


def parse_restore_time(result):
    return parse_time(re.search(r"acknowledged before (\S+?Z)", result.stderr).group(1))


def create_archive(directory, name="archive"):
    (directory / name).mkdir()
    return f"file://{directory / name}"


def send_s3_request(method, path, body=None):
    connection = http.client.HTTPConnection("127.0.0.1", S3_PORT, timeout=20)
    try:
        connection.request(method, path, body)
        response = connection.getresponse()
        return response.status, response.read().decode(errors="replace")
    except OSError:
        return 0, ""
    finally:
        connection.close()


def start_seaweedfs(directory):
    """Returns the archive URI. The credentials are those that harness.py exports."""
    directory = directory / "seaweedfs"
    directory.mkdir()
    actions = ["Admin", "Read", "Write", "List"]
    (directory / "s3.json").write_text(
        json.dumps(
            {
                "identities": [
                    {
                        "name": "case",
                        "actions": actions,
                        "credentials": [{"accessKey": "case-key", "secretKey": "case-secret"}],
                    },
                    {"name": "anonymous", "actions": actions},
                ]
            }
        )
    )
    # Its Unix sockets have fixed names in /tmp, which concurrent cases would share.
    subprocess.Popen(
        [
            *("unshare", "--mount", "sh", "-c"),
            'mount --bind "$PWD" /tmp && cd /tmp && exec "$0" "$@"',
            Path.home() / ".cache/rangelog/seaweedfs/bin/weed",
            "server",
            "-dir=/tmp",
            "-ip=127.0.0.1",
            "-ip.bind=127.0.0.1",
            "-master.telemetry=false",
            "-master.volumeSizeLimitMB=64",
            "-volume.max=16",
            "-volume.minFreeSpace=0",
            "-filer",
            "-s3",
            f"-s3.port={S3_PORT}",
            "-s3.port.iceberg=0",
            "-s3.config=s3.json",
        ],
        cwd=directory,
        stdout=(directory / "server.log").open("w"),
        stderr=subprocess.STDOUT,
    )
    wait_until(
        "SeaweedFS stores objects",
        lambda: send_s3_request("PUT", "/history")[0] in (200, 409)
        and send_s3_request("PUT", "/history/probe", b"x")[0] == 200,
        120,
    )
    return f"s3://history/production?endpoint=http://127.0.0.1:{S3_PORT}"


def create_clock_environment(directory, offset_path):
    """Returns the variables with which a process adds the nanoseconds in offset_path to its wall clock."""
    library_path = directory / "clock.so"
    if not library_path.exists():
        subprocess.run(
            [
                "cc",
                "-shared",
                "-fPIC",
                "-o",
                library_path,
                ROOT / "audit/schedules/wall_clock_offset.c",
            ],
            check=True,
        )
    offset_path.write_bytes(bytes(8))
    return {"LD_PRELOAD": str(library_path), "CLOCK_OFFSET_FILE": str(offset_path)}


def write_clock_offset(offset_path, offset_seconds):
    with offset_path.open("r+b") as offset_file:
        offset_file.write(struct.pack("q", int(offset_seconds * 1e9)))


class Security:
    """A CA, one certificate for all brokers that is valid since two days ago, and a tokens file."""

    def __init__(self, directory):
        self.directory = directory / "security"
        self.directory.mkdir()
        # OpenSSL 3.0 has no option for notBefore, and takes it from time().
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-x", "c", "-o", self.directory / "time.so", "-"],
            check=True,
            text=True,
            input=(
                f"long time(long *result) {{ long seconds = {int(time.time()) - 2 * 86400}; if"
                " (result) *result = seconds; return seconds; }"
            ),
        )
        environment = {"LD_PRELOAD": str(self.directory / "time.so")}
        names = ",".join(
            f"IP:127.0.{subnet}.{host}" for subnet in range(1, 5) for host in range(10, 16)
        )
        prefix = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 365"
        subprocess.run(
            [
                "sh",
                "-ec",
                (
                    f"{prefix} -subj /CN=CA -keyout ca.key -out ca.pem; {prefix} -CA ca.pem -CAkey"
                    f" ca.key -subj /CN=broker -addext subjectAltName={names} -addext"
                    " basicConstraints=CA:FALSE -addext extendedKeyUsage=serverAuth,clientAuth"
                    " -keyout broker.key -out broker.pem"
                ),
            ],
            cwd=self.directory,
            check=True,
            stderr=subprocess.DEVNULL,
            env={**os.environ, **environment},
        )
        self.ca_path, self.tokens_path, self.tokens = (
            self.directory / "ca.pem",
            self.directory / "tokens",
            {},
        )
        self.create_token(
            "ops", "--admin=*", "--produce=*", "--consume=*", "--cluster-admin", "--groups=*"
        )

    def create_token(self, name, *options):
        self.tokens[name] = run_rangelog(
            "token", "create", name, f"--tokens-file={self.tokens_path}", *options
        ).stdout.strip()
        (self.directory / f"{name}.token").write_text(self.tokens[name])


class Broker:
    def __init__(self, site, broker_id):
        self.site, self.id, self.host, self.process = (
            site,
            broker_id,
            f"127.0.{site.subnet}.{10 + broker_id}",
            None,
        )
        self.directory, self.certificate_name = site.directory / f"broker-{broker_id}", "broker"
        self.directory.mkdir(parents=True)
        self.environment = {
            "XDG_STATE_HOME": str(self.directory / "state"),
            "RANGELOG_JAVA_OPTIONS": "-Xmx512m -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2",
        }
        if site.has_clock_steps:
            self.environment.update(
                create_clock_environment(site.directory.parent, self.directory / "clock-offset")
            )

    def start_process(self):
        security = self.site.security
        security_options = (
            []
            if security is None
            else [
                f"--tls-cert={security.directory}/{self.certificate_name}.pem",
                f"--tls-key={security.directory}/{self.certificate_name}.key",
                f"--tls-ca={security.ca_path}",
                f"--tokens-file={security.tokens_path}",
            ]
        )
        with (self.directory / "broker.log").open("a") as log_file:
            self.process = subprocess.Popen(
                [
                    RANGELOG,
                    "broker",
                    "run",
                    f"--id={self.id}",
                    f"--rack=rack-{self.id % 3}",
                    f"--listen={self.host}:7400",
                    f"--kafka-listen={self.host}:9400",
                    f"--seeds={self.site.seeds}",
                    f"--data-dir={self.directory}/data",
                    "--warm-up=0s",
                    *security_options,
                    *self.site.options,
                ],
                stdout=log_file,
                stderr=log_file,
                env={**os.environ, **self.environment},
            )

    def stop_process(self, signal_number=signal.SIGKILL):
        if self.process is not None:
            self.process.send_signal(signal_number)
            self.process.wait()
            self.process = None

    def set_clock_offset(self, offset_seconds):
        log_step(f"the clock offset of broker {self.id} is {offset_seconds} s")
        write_clock_offset(self.directory / "clock-offset", offset_seconds)

    def read_log(self):
        return (self.directory / "broker.log").read_text()

    def is_listening(self):
        assert self.process.poll() is None, f"broker {self.id} exited: {self.read_log()[-1500:]}"
        return self.send_request("GET", "/healthz", timeout_seconds=3)[0] != 0

    def send_request(self, method, path, body=None, timeout_seconds=40, token_name="ops"):
        """Returns the status, which is 0 without a response, and the decoded body."""
        security, headers = self.site.security, {}
        if security is None:
            connection = http.client.HTTPConnection(self.host, 8400, timeout=timeout_seconds)
        else:
            connection = http.client.HTTPSConnection(
                self.host,
                8400,
                timeout=timeout_seconds,
                context=ssl.create_default_context(cafile=security.ca_path),
            )
            headers["Authorization"] = f"Bearer {security.tokens[token_name]}"
        try:
            connection.request(
                method, path, json.dumps(body) if isinstance(body, dict) else body, headers
            )
            response = connection.getresponse()
            text = response.read().decode()
            return response.status, json.loads(text) if text.startswith("{") else {"text": text}
        except (OSError, http.client.HTTPException) as error:
            return 0, {"code": "NO_RESPONSE", "message": str(error)}
        finally:
            connection.close()


class Site:
    """The brokers of one cluster, at 127.0.SUBNET.10 and the following addresses."""

    def __init__(
        self, directory, name, subnet, broker_count, *options, security=None, has_clock_steps=False
    ):
        self.directory, self.name, self.subnet, self.options = (
            directory / name,
            name,
            subnet,
            list(options),
        )
        self.security, self.has_clock_steps = security, has_clock_steps
        self.brokers = [Broker(self, broker_id) for broker_id in range(broker_count)]
        self.seeds = ",".join(f"{broker.host}:7400" for broker in self.brokers[:3])

    def list_running_brokers(self):
        return [broker for broker in self.brokers if broker.process is not None]

    def start_brokers(self):
        for broker in self.brokers:
            if broker.process is None:
                broker.start_process()
        wait_until(
            f"the brokers of {self.name} listen",
            lambda: all(broker.is_listening() for broker in self.brokers),
            120,
        )

    def stop_brokers(self, signal_number=signal.SIGKILL):
        for broker in self.list_running_brokers():
            broker.process.send_signal(signal_number)
        for broker in self.list_running_brokers():
            broker.process.wait()
            broker.process = None
        log_step(f"the brokers of {self.name} are stopped")

    def form_cluster(self):
        self.start_brokers()
        self.cluster_id = self.run_command("cluster", "init").stdout.strip()
        self.wait_until_healthy()
        return self

    def list_client_options(self, token_name="ops"):
        bootstrap = ",".join(f"{broker.host}:7400" for broker in self.list_running_brokers())
        return [
            f"--bootstrap={bootstrap}",
            *(
                []
                if self.security is None
                else [
                    f"--tls-ca={self.security.ca_path}",
                    f"--token-file={self.security.directory}/{token_name}.token",
                ]
            ),
        ]

    def run_command(self, *arguments, token_name="ops", **options):
        return run_rangelog(*arguments, *self.list_client_options(token_name), **options)

    def send_request(self, method, path, body=None, **options):
        return self.list_running_brokers()[0].send_request(method, path, body, **options)

    def require_response(self, method, path, body=None, **options):
        status, response = self.send_request(method, path, body, **options)
        assert (
            200 <= status < 300
        ), f"{method} {path} on {self.name} returned status {status}: {response}"
        return response

    def get_health(self):
        return self.send_request("GET", "/v1/health", timeout_seconds=10)[1]

    def wait_until_healthy(self, timeout_seconds=120):
        wait_until(
            f"the health of {self.name} is ok",
            lambda: self.get_health().get("health") == "ok",
            timeout_seconds,
        )

    def wait_for_backup(self):
        """Returns once restorePointAgeSeconds covers the time of this call."""
        start_time = time.time()

        def has_backup():
            request_time = time.time()
            return (
                self.get_health().get("restorePointAgeSeconds", 1e9) < request_time - start_time - 1
            )

        wait_until(f"{self.name} has a backup of all its records", has_backup, 90)

    def create_topic(self, topic, **settings):
        self.require_response("POST", "/v1/topics", {"name": topic, **settings})

    def list_topics(self):
        return self.run_command("topic", "list").stdout.split()

    def produce_records(
        self, topic, sequences, producer_id="scanner", key_count=20, padding="", **options
    ):
        """Sends one record per sequence, whose value starts with that sequence."""
        body = "".join(
            json.dumps(
                {
                    "key": f"parcel-{sequence % key_count}",
                    "value": f"{sequence} {padding}".strip(),
                    "sequence": sequence,
                }
            )
            + "\n"
            for sequence in sequences
        )
        return self.require_response(
            "POST", f"/v1/topics/{topic}/records?producerId={producer_id}", body, **options
        )

    def read_records(
        self, topic, cursor=None, end=None, timeout_seconds=40, token_name="ops", **parameters
    ):
        """Reads to the end, and continues after DATA_LOST. Returns the records, the errors and the last cursor."""
        records, errors, deadline = [], [], time.monotonic() + timeout_seconds
        while time.monotonic() < deadline:
            query = {
                "timeout": "3s",
                "maxBytes": 4 << 20,
                "appendTime": "true",
                **parameters,
                **({"cursor": cursor} if cursor else {}),
                **({"end": end} if end else {} if "until" in parameters else {"untilEnd": "true"}),
            }
            status, response = self.send_request(
                "GET",
                f"/v1/topics/{topic}/records?{urllib.parse.urlencode(query)}",
                timeout_seconds=max(5, deadline - time.monotonic()),
                token_name=token_name,
            )
            if status == 200:
                records += response["records"]
                cursor, end = response["cursor"], response.get("end")
                if response.get("atEnd"):
                    return records, errors, cursor
            elif response.get("code") == "DATA_LOST":
                errors.append(response)
                cursor = response["resumeCursor"]
            elif status not in (0, 503, 504) or response.get("code") == "ARCHIVE_DAMAGED":
                return records, [*errors, response], cursor
        return records, [*errors, {"code": "TIMEOUT"}], cursor

    def read_sequences(self, topic, **options):
        """Returns the sorted sequences of produce_records, and the error codes."""
        records, errors, _ = self.read_records(topic, **options)
        return sorted(int(record["value"].split()[0]) for record in records), [
            error.get("code") for error in errors
        ]


def describe_sequences(sequences):
    """Returns a sorted list of integers as text with spans, such as 0-9,20."""
    spans = []
    for sequence in sequences:
        if spans and spans[-1][1] + 1 == sequence:
            spans[-1][1] = sequence
        else:
            spans.append([sequence, sequence])
    return (
        ",".join(str(first) if first == last else f"{first}-{last}" for first, last in spans)[:200]
        or "none"
    )
