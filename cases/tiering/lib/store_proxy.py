"""An S3 endpoint on the loopback interface of each broker's host, with hooks for faults. It forwards to one backend."""
import ctypes
import http.client
import json
import os
import re
import subprocess
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import unquote, urlsplit

PROXY_PORT = 9000
ARCHIVE_URI = f"s3://history/production?region=us-east-1&endpoint=http://127.0.0.1:{PROXY_PORT}"
CLONE_NEWNET = 0x40000000

for name in [name for name in os.environ if name.startswith("AWS_")]:
    del os.environ[name]
os.environ.update(
    AWS_EC2_METADATA_DISABLED="true",
    AWS_ACCESS_KEY_ID="made-up-key",
    AWS_SECRET_ACCESS_KEY="made-up-secret",
    AWS_CONFIG_FILE="/dev/null",
    AWS_SHARED_CREDENTIALS_FILE="/dev/null",
)


def send_to_backend(port, method, path, body=b"", headers={}):
    """Returns the status, the headers and the body of the response."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=60)
    try:
        connection.request(method, path, body, headers)
        response = connection.getresponse()
        return response.status, response.getheaders(), response.read()
    finally:
        connection.close()


def list_keys(port):
    keys, token = [], ""
    while True:
        text = send_to_backend(port, "GET", f"/history?list-type=2&prefix=production/{token}")[
            2
        ].decode()
        keys += re.findall("<Key>(.*?)</Key>", text)
        tokens = re.findall("<NextContinuationToken>(.+?)</NextContinuationToken>", text)
        if not tokens:
            return keys
        token = f"&continuation-token={tokens[0]}"


def start_seaweedfs(directory):
    """Returns the process and its S3 port. Requests without a signature are allowed, for the checker."""
    directory.mkdir()
    actions = ["Admin", "Read", "Write", "List"]
    (directory / "s3.json").write_text(
        json.dumps(
            {
                "identities": [
                    {
                        "name": "test",
                        "actions": actions,
                        "credentials": [
                            {"accessKey": "made-up-key", "secretKey": "made-up-secret"}
                        ],
                    },
                    {"name": "anonymous", "actions": actions},
                ]
            }
        )
    )
    process = subprocess.Popen(
        [
            Path.home() / ".cache/rangelog/seaweedfs/bin/weed",
            "server",
            f"-dir={directory}",
            "-ip=127.0.0.1",
            "-ip.bind=127.0.0.1",
            "-master.telemetry=false",
            "-master.volumeSizeLimitMB=64",
            "-volume.max=16",
            "-volume.minFreeSpace=0",
            "-filer",
            "-s3",
            "-s3.port=8333",
            "-s3.port.iceberg=0",
            "-s3.config=s3.json",
        ],
        cwd=directory,
        stdout=(directory / "server.log").open("w"),
        stderr=subprocess.STDOUT,
    )
    for _ in range(120):
        try:
            if (
                send_to_backend(8333, "PUT", "/history")[0] in (200, 409)
                and send_to_backend(8333, "PUT", "/history/probe", b"x")[0] == 200
            ):
                return process, 8333
        except OSError:
            pass
        time.sleep(1)
    process.kill()
    raise AssertionError("SeaweedFS did not start within 120 s")


class ProxyHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def log_message(self, *arguments):
        pass

    def handle_request(self):
        self.key = unquote(urlsplit(self.path).path).lstrip("/").partition("/")[2]
        self.broker = self.server.broker
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        headers = {name: value for name, value in self.headers.items() if name.lower() != "expect"}
        arguments = (self.server.backend_port, self.command, self.path, body, headers)
        status, response_headers, response_body = self.server.intercept_request(
            self, lambda: send_to_backend(*arguments)
        )
        self.send_response(status)
        for name, value in response_headers:
            if name.lower() not in (
                "content-length",
                "transfer-encoding",
                "connection",
                "date",
                "server",
            ):
                self.send_header(name, value)
        self.send_header("Content-Length", str(len(response_body)))
        self.end_headers()
        self.wfile.write(response_body)

    do_GET = do_PUT = do_DELETE = handle_request


class ProxyServer(ThreadingHTTPServer):
    daemon_threads = True
    request_queue_size = 256

    def server_bind(self):
        self.socket.bind(self.server_address)

    def handle_error(self, request, client_address):
        """Ignores the connections that a broker resets."""


def start_proxy(broker, backend_port, intercept_request):
    """intercept_request(handler, forward_request) returns a response in the format of send_to_backend."""
    servers = []

    def create_server():
        with open(f"/proc/{broker.host.holder.pid}/ns/net") as namespace_file:
            assert (
                ctypes.CDLL(None).setns(namespace_file.fileno(), CLONE_NEWNET) == 0
            ), "setns failed"
        servers.append(ProxyServer(("127.0.0.1", PROXY_PORT), ProxyHandler))

    thread = threading.Thread(target=create_server)
    thread.start()
    thread.join()
    servers[0].broker, servers[0].backend_port, servers[0].intercept_request = (
        broker,
        backend_port,
        intercept_request,
    )
    threading.Thread(target=servers[0].serve_forever, daemon=True).start()


def create_error_response(status=503, code="SlowDown"):
    return status, [], f"<Error><Code>{code}</Code><Message>{code}</Message></Error>".encode()
