"""An S3 endpoint on the loopback interface of each broker's host, with hooks for faults. It forwards to one backend."""
import ctypes
import http.client
import os
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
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
