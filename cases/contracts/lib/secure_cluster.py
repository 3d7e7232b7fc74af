"""Three brokers with the CA, certificates and tokens that the commands of docs/operate/security.md create."""
import socket
import subprocess
from harness import *

HOSTS = ["broker-0", "broker-1", "broker-2"]


def run_manual_commands(directory, marker):
    """Runs the shell block of security.md that contains marker."""
    (block,) = [
        block for block in read_code_blocks("docs/operate/security.md", "sh") if marker in block
    ]
    subprocess.run(
        ["bash", "-ec", block],
        cwd=directory,
        check=True,
        stderr=subprocess.DEVNULL,
        env={**os.environ, "PATH": f"{ROOT / 'bin'}:{os.environ['PATH']}"},
    )


class SecureCluster:
    def __init__(self, directory):
        self.directory = directory
        (directory / "hosts").write_text(
            "127.0.0.1 localhost\n"
            + "".join(f"127.0.0.{10 + index} {host}\n" for index, host in enumerate(HOSTS))
        )
        subprocess.run(["mount", "--bind", directory / "hosts", "/etc/hosts"], check=True)
        run_manual_commands(directory, "-keyout ca.key")
        self.ca_path, self.token_path = directory / "ca.pem", directory / "ops.token"
        self.urls = [f"https://{host}:8400" for host in HOSTS]
        self.bootstrap = ",".join(f"{host}:7400" for host in HOSTS)
        self.processes = {}

    def start_broker(self, broker_id, ca_path=None):
        host = HOSTS[broker_id]
        with (self.directory / f"{host}.log").open("a") as log_file:
            self.processes[broker_id] = subprocess.Popen(
                [
                    RANGELOG,
                    "broker",
                    "run",
                    f"--id={broker_id}",
                    f"--rack=rack-{broker_id}",
                    f"--listen={host}:7400",
                    f"--seeds={self.bootstrap}",
                    f"--data-dir={host}-data",
                    f"--tls-cert={host}.pem",
                    f"--tls-key={host}.key",
                    f"--tls-ca={ca_path or self.ca_path}",
                    "--tokens-file=tokens",
                    "--warm-up=0s",
                    "--set=cluster.shardCount=2",
                ],
                cwd=self.directory,
                stdout=log_file,
                stderr=log_file,
                env={**os.environ, "RANGELOG_JAVA_OPTIONS": "-Xmx512m -XX:TieredStopAtLevel=1"},
            )

    def is_listening(self, broker_id):
        assert self.processes[broker_id].poll() is None, (
            self.directory / f"{HOSTS[broker_id]}.log"
        ).read_text()[-600:]
        with socket.socket() as probe:
            return probe.connect_ex((HOSTS[broker_id], 8400)) == 0

    def form_cluster(self):
        """Starts the brokers, and creates the topic parcels."""
        for broker_id in range(len(HOSTS)):
            self.start_broker(broker_id)
        wait_until("the brokers listen", lambda: all(map(self.is_listening, self.processes)))
        self.run_command("cluster", "init")
        self.run_command("topic", "create", "parcels")

    def run_command(self, *arguments, bootstrap=None, **options):
        return run_rangelog(
            *arguments,
            f"--bootstrap={bootstrap or self.bootstrap}",
            f"--tls-ca={self.ca_path}",
            f"--token-file={self.token_path}",
            **options,
        )

    def resolve_cursor_with_python(self, urls, attempt_count=1, **options):
        """Returns "ok" or the error of one call for each of attempt_count new clients."""
        return run_python_client(
            """
import pathlib, rangelog, sys
urls, ca_path, token_path, attempt_count = sys.argv[1:]
for _ in range(int(attempt_count)):
    try:
        with rangelog.Client(urls, token=pathlib.Path(token_path).read_text(), ca_file=ca_path, retry_timeout=10) as client:
            client.resolve_cursor("parcels", "earliest")
        print("ok")
    except rangelog.RangelogError as error:
        print(error.code, error.message)
""",
            ",".join(urls),
            self.ca_path,
            self.token_path,
            attempt_count,
            **options,
        ).splitlines()

    def resolve_cursor_with_typescript(self, urls, attempt_count=1):
        """Returns "ok" or the error of one call for each of attempt_count new clients."""
        return run_typescript_client(
            """
import { readFileSync } from "node:fs";
import { Client } from "rangelog";
const [urls, caPath, tokenPath, attemptCount] = process.argv.slice(1);
for (let index = 0; index < attemptCount; index++) {
  const client = new Client(urls, { token: readFileSync(tokenPath, "utf8"), ca: readFileSync(caPath), retryTimeoutMillis: 10000 });
  console.log(await client.resolveCursor("parcels", "earliest").then(() => "ok", (error) => `${error.code} ${error.message}`));
  await client.close();
}
""",
            ",".join(urls),
            self.ca_path,
            self.token_path,
            attempt_count,
        ).splitlines()
