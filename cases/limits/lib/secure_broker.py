"""Starts one broker with TLS and tokens, and sends it HTTPS requests."""
import http.client
import json
import ssl
import subprocess

from limits_cluster import *

ALL_RIGHTS = ["--admin=*", "--produce=*", "--consume=*"]


class SecureBroker:
    def __init__(self, cluster, options_by_token_name, java_options="-Xmx4g"):
        """Creates the token "ops" with all rights, and one token for each entry of options_by_token_name."""
        directory = cluster.directory
        [self.broker] = cluster.create_brokers(1)
        key_options = "-x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 30"
        run_shell(
            f"cd '{directory}'; openssl req {key_options} -subj /CN=CA -keyout ca.key -out ca.pem"
            f" 2> /dev/null;openssl req {key_options} -CA ca.pem -CAkey ca.key -subj /CN=broker"
            f" -addext subjectAltName=IP:{self.broker.host.ip} -addext basicConstraints=CA:FALSE"
            " -addext extendedKeyUsage=serverAuth,clientAuth -keyout broker.key -out broker.pem 2>"
            " /dev/null"
        )
        self.tokens = {
            name: subprocess.check_output(
                [RANGELOG, "token", "create", name, f"--tokens-file={directory}/tokens", *options],
                text=True,
            ).strip()
            for name, options in {
                "ops": [*ALL_RIGHTS, "--cluster-admin"],
                **options_by_token_name,
            }.items()
        }
        (directory / "ops.token").write_text(self.tokens["ops"])
        self.tls_context = ssl.create_default_context(cafile=directory / "ca.pem")
        self.broker.options = [
            f"--tls-cert={directory}/broker.pem",
            f"--tls-key={directory}/broker.key",
            f"--tls-ca={directory}/ca.pem",
            f"--tokens-file={directory}/tokens",
        ]
        self.broker.environment[
            "RANGELOG_JAVA_OPTIONS"
        ] = f"-XX:ActiveProcessorCount=4 {java_options}"
        self.broker.start_process()
        wait_until("the broker listens", lambda: self.send_request("ops", "GET", "/healthz")[0])
        result = cluster.run_command(
            "cluster", "init", f"--tls-ca={directory}/ca.pem", f"--token-file={directory}/ops.token"
        )
        assert result.returncode == 0, "cluster init failed"
        wait_until(
            "the broker is ready", lambda: self.send_request("ops", "GET", "/readyz")[0] == 200
        )

    def send_request(self, token_name, method, path, body=None, timeout_seconds=20):
        """Returns the HTTP status, which is 0 without a response, and the text of the body."""
        connection = http.client.HTTPSConnection(
            self.broker.host.ip, HTTP_PORT, timeout=timeout_seconds, context=self.tls_context
        )
        try:
            connection.request(
                method,
                path,
                json.dumps(body) if isinstance(body, dict) else body,
                {"Authorization": f"Bearer {self.tokens[token_name]}"},
            )
            response = connection.getresponse()
            return response.status, response.read().decode()
        except (OSError, http.client.HTTPException) as error:
            return 0, str(error)
        finally:
            connection.close()

    def create_topic(self, name):
        status, text = self.send_request("ops", "POST", "/v1/topics", {"name": name})
        assert status == 201, f"creation of topic {name} returned {status}: {text}"


def create_lines(record_count, value_bytes=1000):
    return "".join(
        f'{{"key": "k{index}", "value": "{"v" * value_bytes}"}}\n' for index in range(record_count)
    )
