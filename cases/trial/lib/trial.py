"""Secured brokers as docs/operate/security.md sets them up, and the Python and TypeScript clients."""
import http.client
import json
import os
import ssl
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).absolute().parent / "../../history/lib"))
from scenario import *
from cluster import Broker, poll_until, run_command  # noqa: F401

# bin/install-tools installs the libraries of the Python client for the system's interpreter.
PYTHON = os.environ.get("PYTHON", "/usr/bin/python3")


class SecureBroker(Broker):
    def send_request(self, method, path, body=None, timeout_seconds=4, token=None):
        """Returns the HTTP status, which is 0 without a response, and the decoded body."""
        directory = self.directory.parent
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.load_verify_locations(directory / "ca.pem")
        connection = http.client.HTTPSConnection(
            self.host.ip, 8400, timeout=timeout_seconds, context=context
        )
        headers = {
            "Authorization": f"Bearer {token or (directory / 'ops.token').read_text().strip()}"
        }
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


def create_token(cluster, name, *options):
    result = subprocess.run(
        [
            RANGELOG,
            "token",
            "create",
            name,
            "--tokens-file",
            cluster.directory / "tokens",
            *options,
        ],
        capture_output=True,
        text=True,
        check=True,
    )
    (cluster.directory / f"{name}.token").write_text(result.stdout)
    return result.stdout.strip()


def start_secure_broker(cluster):
    """Forms a cluster of one broker, and exports the CA and the token ops to later commands."""
    directory = cluster.directory
    run_shell(
        f"""cd '{directory}'; exec 2> /dev/null
        openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 3650 \
          -subj "/CN=Rangelog CA" -keyout ca.key -out ca.pem
        openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 365 \
          -CA ca.pem -CAkey ca.key -subj /CN=broker-0 -addext subjectAltName=IP:192.0.2.10 \
          -addext basicConstraints=CA:FALSE -addext extendedKeyUsage=serverAuth,clientAuth \
          -keyout broker-0.key -out broker-0.pem"""
    )
    create_token(cluster, "ops", "--admin=*", "--produce=*", "--consume=*", "--cluster-admin")
    os.environ.update(
        RANGELOG_TLS_CA=str(directory / "ca.pem"), RANGELOG_TOKEN_FILE=str(directory / "ops.token")
    )
    cluster.broker_class = SecureBroker
    cluster.broker_options = [
        f"--tls-cert={directory}/broker-0.pem",
        f"--tls-key={directory}/broker-0.key",
        f"--tls-ca={directory}/ca.pem",
        f"--tokens-file={directory}/tokens",
    ]
    return start_single_broker(cluster)


def start_single_broker(cluster):
    """Forms a further cluster of one broker, with cluster.broker_options. run_scenario kills it at the end."""
    index = len(cluster.brokers)
    host = Host(index)
    broker = cluster.broker_class(
        cluster.directory / f"broker-{index}", 0, host, f"{host.ip}:7400", cluster.broker_options
    )
    cluster.brokers.append(broker)
    broker.start_process()
    run_checked_command(broker, "cluster", "init")
    wait_until("the broker is ready", broker.is_ready)
    return broker


def run_checked_command(broker, *arguments, stdin=""):
    result = run_command(*arguments, "--bootstrap", broker.address, stdin=stdin)
    assert result.returncode == 0, f"rangelog {arguments} exited with {result.returncode}"
    return result


def format_records(values):
    return "".join(
        json.dumps({"key": f"parcel-{value}", "value": str(value)}) + "\n" for value in values
    )


def read_values(broker, topic):
    """Ignores the exit code, which is 1 after DATA_LOST."""
    result = run_command("consume", topic, "--until-end", "--bootstrap", broker.address)
    return [json.loads(line)["value"] for line in result.stdout.splitlines()]


def get_python_command(source):
    """Returns the command that runs source with the Python client of the checkout."""
    subprocess.run([PYTHON, "-c", "import httpx, msgpack"], check=True)
    return [
        "env",
        f"PYTHONPATH={Path('clients/python/src').absolute()}",
        PYTHON,
        "-B",
        "-u",
        "-c",
        source,
    ]


def get_node_command(source):
    """Returns the command that runs source with the TypeScript client, or None if bin/check-clients has not built it."""
    module_path = Path("clients/typescript/dist/src/index.js").absolute()
    if not module_path.exists():
        log_step(f"skip the TypeScript client, because {module_path} is missing")
        return None
    return [
        "node",
        "--input-type=module",
        "-e",
        f'import {{ Client }} from "{module_path}";\n{source}',
    ]
