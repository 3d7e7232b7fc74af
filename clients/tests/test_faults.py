"""Both clients against proxies and servers that answer wrongly, or that they must not trust."""

import json
import ssl
import subprocess
import threading
import unittest
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any, NamedTuple

import msgpack
from servers import CLIENTS_DIRECTORY, create_temporary_directory

import rangelog

NEW_CERTIFICATE = (
    "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN={0}"
    " -keyout {0}.key -out {0}.pem"
)
CA_USAGE = " -addext keyUsage=keyCertSign,cRLSign"


class Reply(NamedTuple):
    status: int
    body: Any
    content_type: str = "application/json"


STORED = Reply(200, {"topicId": "1", "duplicateLines": [], "failures": []})
UNAUTHENTICATED = Reply(401, {"code": "UNAUTHENTICATED", "message": "unknown token"})


def call_python(call: str, urls: str, ca_file: str) -> str:
    """Returns the outcome of a send, the records of a poll, or the error's code and outcome."""
    client = rangelog.Client(urls, ca_file=ca_file or None)
    try:
        with client:
            if call == "send":
                return client.create_producer("parcels").send("k", "v").wait_for_result()
            records = client.create_consumer("parcels", cursor="c").poll().records
            return ",".join(
                f"{key.decode()} {headers and headers[0][0]}" for key, _, headers, _ in records
            )
    except rangelog.SendError as error:
        return f"{error.code} {error.outcome}"
    except rangelog.RangelogError as error:
        return error.code


def call_typescript(call: str, urls: str, ca_file: str) -> str:
    script = CLIENTS_DIRECTORY / "typescript/dist/tests/run-call.js"
    return str(
        json.loads(subprocess.check_output(["node", str(script), call, urls, ca_file], timeout=120))
    )


class FaultTestCase(unittest.TestCase):
    def start_server(
        self, select_reply: Callable[[bytes], Reply], key_path: Path | None = None
    ) -> str:
        """Returns the URL. `select_reply` takes a request's body."""

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                reply = select_reply(self.rfile.read(int(self.headers.get("Content-Length", 0))))
                body = (
                    reply.body if isinstance(reply.body, bytes) else json.dumps(reply.body).encode()
                )
                self.send_response_only(reply.status)
                self.send_header("Content-Type", reply.content_type)
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

            do_GET = do_POST

        server = self.enterContext(ThreadingHTTPServer(("127.0.0.1", 0), Handler))
        if key_path:
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            context.load_cert_chain(key_path.with_suffix(".pem"), key_path)
            server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        self.addCleanup(server.shutdown)
        return f"{'https' if key_path else 'http'}://127.0.0.1:{server.server_port}"

    def assert_result(
        self, call: str, create_urls: Callable[[], str], expected: str, ca_file: str = ""
    ) -> None:
        for make_call in (call_python, call_typescript):
            with self.subTest(make_call.__name__):
                self.assertEqual(make_call(call, create_urls(), ca_file), expected)


class ResponseTest(FaultTestCase):
    def assert_send_result(self, replies: list[Reply], expected: str) -> None:
        def start_broker() -> str:
            pending = iter(replies)
            # A request without lines only asks for the topic's ID.
            return self.start_server(lambda body: next(pending) if body else STORED)

        self.assert_result("send", start_broker, expected)

    def assert_poll_result(self, reply: Reply, expected: str) -> None:
        self.assert_result("poll", lambda: self.start_server(lambda _: reply), expected)

    def test_json_error_of_a_proxy_is_retried(self) -> None:
        for code in (504, "GATEWAY_TIMEOUT"):
            self.assert_send_result(
                [Reply(504, {"code": code, "message": "timeout"}), STORED], "APPENDED"
            )

    def test_only_a_known_refusal_means_not_stored(self) -> None:
        unknown = Reply(408, {"code": "DEADLINE", "message": "timeout"})
        proxy_timeout = Reply(504, {"code": 504, "message": "timeout"})
        refusal = Reply(403, {"code": "PERMISSION_DENIED", "message": "no right"})
        self.assert_send_result([unknown], "DEADLINE UNKNOWN")
        self.assert_send_result([refusal], "PERMISSION_DENIED NOT_STORED")
        self.assert_send_result([proxy_timeout, refusal], "PERMISSION_DENIED UNKNOWN")

    def test_success_without_outcomes_acknowledges_nothing(self) -> None:
        self.assert_send_result([Reply(200, {"status": "ok"})], "UNEXPECTED_RESPONSE UNKNOWN")

    def test_content_type_may_have_parameters(self) -> None:
        self.assert_send_result(
            [STORED._replace(content_type="application/json; charset=utf-8")], "APPENDED"
        )

    def test_records_in_json_are_an_error(self) -> None:
        body = {"records": [{"key": "k", "value": "v"}], "cursor": "d", "atEnd": False}
        self.assert_poll_result(Reply(200, body), "UNEXPECTED_RESPONSE")

    def test_long_header_name_keeps_its_byte_order_mark(self) -> None:
        name = "\ufeff" + "n" * 300
        body = {"records": [[b"k", b"v", [[name, b""]], 2**60]], "cursor": "d", "atEnd": False}
        self.assert_poll_result(
            Reply(200, msgpack.packb(body), "application/vnd.msgpack"), f"k {name}"
        )

    def test_refusal_counts_only_if_the_other_brokers_agree(self) -> None:
        def start_brokers(accepting_index: int) -> str:
            """The broker that gets request number `accepting_index` accepts from then on."""
            asked_ids: list[int] = []

            def select_reply(broker_id: int) -> Reply:
                asked_ids.append(broker_id)
                is_accepted = asked_ids[accepting_index : accepting_index + 1] == [broker_id]
                return STORED if is_accepted else UNAUTHENTICATED

            def start_broker(broker_id: int) -> str:
                return self.start_server(lambda _: select_reply(broker_id))

            return ",".join(map(start_broker, range(5)))

        self.assert_result("send", lambda: start_brokers(2), "APPENDED")
        self.assert_result("send", lambda: start_brokers(3), "UNAUTHENTICATED NOT_STORED")


class RevocationTest(FaultTestCase):
    def setUp(self) -> None:
        self.directory = create_temporary_directory()
        (self.directory / "index").touch()
        (self.directory / "ca.cnf").write_text(
            "[ca]\ndefault_ca=ca\ndatabase=index\ndefault_md=sha256\n"
        )
        self.run_openssl(NEW_CERTIFICATE.format("ca") + CA_USAGE)
        self.issue_certificate("intermediate", "ca", CA_USAGE)
        for name, issuer in [("direct", "ca"), ("indirect", "intermediate")]:
            self.issue_certificate(name, issuer, " -addext subjectAltName=IP:127.0.0.1")

    def run_openssl(self, arguments: str) -> None:
        subprocess.run(
            ["openssl", *arguments.split()], cwd=self.directory, check=True, capture_output=True
        )

    def issue_certificate(self, name: str, issuer: str, options: str) -> None:
        self.run_openssl(
            f"{NEW_CERTIFICATE.format(name)} -CA {issuer}.pem -CAkey {issuer}.key{options}"
        )

    def assert_only_revoked_is_refused(self, listed: str, refused: str, accepted: str) -> None:
        """The list's next update is overdue, and the intermediate has no list."""
        command = "ca -config ca.cnf -cert ca.pem -keyfile ca.key"
        self.run_openssl(f"{command} -revoke {listed}.pem")
        self.run_openssl(
            f"{command} -gencrl -out list.pem"
            " -crl_lastupdate 200101000000Z -crl_nextupdate 200102000000Z"
        )
        ca_path = self.directory / "trusted"
        parts = [self.directory / f"{name}.pem" for name in ("ca", "intermediate", "list")]
        ca_path.write_text("".join(part.read_text() for part in parts))
        bodies: list[bytes] = []

        def record_request(body: bytes) -> Reply:
            bodies.append(body)
            return STORED

        refused_url = self.start_server(record_request, self.directory / f"{refused}.key")
        accepted_url = self.start_server(lambda _: STORED, self.directory / f"{accepted}.key")

        self.assert_result("send", lambda: refused_url, "TLS_FAILED NOT_STORED", str(ca_path))
        self.assert_result(
            "send", lambda: f"{refused_url},{accepted_url}", "APPENDED", str(ca_path)
        )
        self.assertEqual(bodies, [])

    def test_revoked_broker_gets_no_request(self) -> None:
        self.assert_only_revoked_is_refused("direct", refused="direct", accepted="indirect")

    def test_broker_of_a_revoked_intermediate_gets_no_request(self) -> None:
        self.assert_only_revoked_is_refused("intermediate", refused="indirect", accepted="direct")
