"""Adds TLS and tokens to a cluster of cases/lib/case_steps.py."""
import http.client
import json
import os
import ssl
import subprocess
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path.cwd() / "cases/lib"))
from case_steps import RANGELOG, Broker  # noqa: E402


class SecureBroker(Broker):
    def send_request(self, method, path, body=None, timeout_seconds=4):
        context = ssl.create_default_context(cafile=os.environ["RANGELOG_TLS_CA"])
        context.verify_flags &= ~ssl.VERIFY_X509_STRICT
        connection = http.client.HTTPSConnection(
            self.host.ip, 8400, timeout=timeout_seconds, context=context
        )
        headers = {"Authorization": f"Bearer {os.environ['RANGELOG_TOKEN']}"}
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
    command = [
        RANGELOG,
        "token",
        "create",
        name,
        f"--tokens-file={cluster.directory}/tokens",
        *options,
    ]
    return subprocess.check_output(command, text=True).strip()


def enable_security(cluster):
    """Must precede form_cluster. Later commands use a token with all rights."""
    certificate_path, key_path = cluster.directory / "cert.pem", cluster.directory / "key.pem"
    addresses = ",".join(f"IP:192.0.2.{10 + index}" for index in range(32))
    subprocess.run(
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 30 -subj /CN=brokers"
        f" -addext subjectAltName={addresses} -addext extendedKeyUsage=serverAuth,clientAuth"
        f" -keyout {key_path} -out {certificate_path}".split(),
        check=True,
        capture_output=True,
    )
    token = create_token(
        cluster, "ops", "--admin=*", "--produce=*", "--consume=*", "--groups=*", "--cluster-admin"
    )
    os.environ.update(RANGELOG_TLS_CA=str(certificate_path), RANGELOG_TOKEN=token)
    cluster.broker_class = SecureBroker
    cluster.broker_options += [
        f"--tls-cert={certificate_path}",
        f"--tls-key={key_path}",
        f"--tls-ca={certificate_path}",
        f"--tokens-file={cluster.directory}/tokens",
    ]
