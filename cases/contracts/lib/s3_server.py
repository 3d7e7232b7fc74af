"""An in-memory S3 server on loopback, with PutObject, GetObject, ListObjectsV2 and DeleteObject. It checks no signature."""
import re
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, unquote, urlsplit
from xml.sax.saxutils import escape


class S3Server(ThreadingHTTPServer):
    daemon_threads = True
    request_queue_size = 256

    def __init__(self):
        super().__init__(("127.0.0.1", 0), S3Handler)
        self.endpoint = f"http://127.0.0.1:{self.server_port}"
        self.uri = f"s3://history/production?endpoint={self.endpoint}"
        self.objects = {}
        self.max_keys_per_page = 1000
        # Each of these is called with the S3Handler, and returns true if it has sent the response.
        self.intercept_request = lambda handler: False
        self.intercept_body = lambda handler, body: False
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, request, client_address):
        """Ignores the connections that a broker resets."""


class S3Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def log_message(self, *arguments):
        pass

    def handle_request(self):
        url = urlsplit(self.path)
        self.key = unquote(url.path).lstrip("/").partition("/")[2]
        self.query = {name: values[0] for name, values in parse_qs(url.query).items()}
        self.access_key = "".join(
            re.findall(r"Credential=([^/]+)/", self.headers.get("Authorization", ""))
        )
        self.content = self.read_content()
        if self.server.intercept_request(self):
            return
        if self.command == "PUT":
            self.server.objects[self.key] = self.content
            self.send_body(200, b"")
        elif self.command == "DELETE":
            self.server.objects.pop(self.key, None)
            self.send_body(204, b"")
        elif not self.key:
            self.send_listing()
        else:
            self.send_object()

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = handle_request

    def read_content(self):
        content = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if not self.headers.get("x-amz-content-sha256", "").startswith("STREAMING"):
            return content
        chunks, offset = [], 0
        while True:
            data_offset = content.index(b"\r\n", offset) + 2
            size_bytes = int(content[offset:data_offset].split(b";")[0], 16)
            if size_bytes == 0:
                return b"".join(chunks)
            chunks.append(content[data_offset : data_offset + size_bytes])
            offset = data_offset + size_bytes + 2

    def send_object(self):
        content = self.server.objects.get(self.key)
        byte_range = re.fullmatch(r"bytes=(\d+)-(\d+)", self.headers.get("Range", ""))
        if content is None:
            self.send_s3_error(404, "NoSuchKey")
        elif byte_range is None:
            self.send_body(200, content)
        elif int(byte_range[1]) >= len(content):
            self.send_s3_error(416, "InvalidRange")
        else:
            first, last = int(byte_range[1]), min(int(byte_range[2]), len(content) - 1)
            self.send_body(
                206,
                content[first : last + 1],
                {"Content-Range": f"bytes {first}-{last}/{len(content)}"},
            )

    def send_listing(self):
        prefix, after_key = self.query.get("prefix", ""), self.query.get("continuation-token", "")
        entries = sorted(
            (key, len(content))
            for key, content in self.server.objects.copy().items()
            if key.startswith(prefix) and key > after_key
        )
        page = entries[: self.server.max_keys_per_page]
        is_truncated = len(page) < len(entries)
        self.send_body(
            200,
            (
                f"<ListBucketResult><KeyCount>{len(page)}</KeyCount><IsTruncated>{str(is_truncated).lower()}</IsTruncated>"
                + (
                    f"<NextContinuationToken>{escape(page[-1][0])}</NextContinuationToken>"
                    if is_truncated
                    else ""
                )
                + "".join(
                    f"<Contents><Key>{escape(key)}</Key><Size>{size_bytes}</Size></Contents>"
                    for key, size_bytes in page
                )
                + "</ListBucketResult>"
            ).encode(),
        )

    def send_s3_error(self, status, code):
        self.send_body(
            status, f"<Error><Code>{code}</Code><Message>{code}</Message></Error>".encode()
        )
        return True

    def send_body(self, status, body, headers={}):
        self.send_response(status)
        for name, value in {**headers, "Content-Length": len(body)}.items():
            self.send_header(name, str(value))
        self.end_headers()
        if self.command != "HEAD" and not self.server.intercept_body(self, body):
            self.wfile.write(body)
        return True

    def write_slowly(self, body, bytes_per_second):
        for offset in range(0, len(body), bytes_per_second):
            self.wfile.write(body[offset : offset + bytes_per_second])
            time.sleep(1)
        return True
