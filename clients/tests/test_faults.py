"""Both clients against proxies and servers that answer wrongly, or that they must not trust."""

import json
import socket
import ssl
import subprocess
import textwrap
import threading
import time
import unittest
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any, NamedTuple
from unittest import mock
from urllib.parse import parse_qs, urlsplit

import httpx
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
    cluster_id: str | None = None
    # The interim responses that precede it, two per second, if the request asks for them.
    keepalive_count: int = 0


STORED = Reply(200, {"topicId": "1", "duplicateLines": [], "failures": []})
UNAUTHENTICATED = Reply(401, {"code": "UNAUTHENTICATED", "message": "unknown token"})


def send_until_refused(producer: rangelog.Producer) -> str:
    for _ in range(400):
        producer.send("k", "v").wait_for_result()
        time.sleep(0.05)
    return "never refused"


def send_one_batch(producer: rangelog.Producer, keys: str) -> str:
    # The sender's thread needs the lock to take the batch.
    with producer._lock:
        deliveries = [producer.send(key, "v") for key in keys]
    results: list[str] = []
    for delivery in deliveries:
        try:
            results.append(delivery.wait_for_result())
        except rangelog.SendError as error:
            results.append(f"{error.code} {error.outcome}")
    with suppress(rangelog.SendError):
        producer.flush()
    return ",".join(results)


def call_python(call: str, urls: str, ca_file: str, retry_timeout: float) -> str:
    """Returns the outcome of a send, the records of a poll, or the error's code and outcome."""
    client = rangelog.Client(urls, ca_file=ca_file or None, retry_timeout=retry_timeout)
    try:
        with client:
            if call in ("send", "send-with-ca-file"):
                return client.create_producer("parcels").send("k", "v").wait_for_result()
            if call in ("key-to-end", "slice-to-end"):
                selection: Any = {"key": b"k"} if call == "key-to-end" else {"cursor": "c"}
                consumer = client.create_consumer("parcels", stop_at_end=True, **selection)
                return consumer.poll().cursor
            if call == "three":
                return send_one_batch(client.create_producer("parcels"), "abc")
            if call == "reload":
                return send_until_refused(client.create_producer("parcels"))
            if call == "backlog":
                producer = client.create_producer("parcels")
                deliveries = [producer.send("k", bytes(700_000)) for _ in range(2)]
                return ",".join(delivery.wait_for_result() for delivery in deliveries)
            if call == "last-of-backlog":
                producer = client.create_producer("parcels")
                deliveries = [producer.send("k", bytes(700_000)) for _ in range(2)]
                with suppress(rangelog.SendError):
                    producer.flush()
                return deliveries[1].wait_for_result()
            if call == "poll-after-error":
                worker = client.join_group("parcels", "billing")
                try:
                    worker.poll()
                except rangelog.RangelogError as error:
                    return f"{error.code}, generation {worker.poll().generation}"
                return "no error"
            if call == "rejoin":
                return f"generation {client.join_group('parcels', 'billing').poll().generation}"
            records = client.create_consumer("parcels", cursor="c").poll().records
            return ",".join(
                f"{key.decode()} {headers and headers[0][0]}" for key, _, headers, _ in records
            )
    except rangelog.SendError as error:
        return f"{error.code} {error.outcome}"
    except rangelog.RangelogError as error:
        return error.code


def call_typescript(call: str, urls: str, ca_file: str, retry_timeout: float, *others: str) -> str:
    script = CLIENTS_DIRECTORY / "typescript/dist/tests/run-call.js"
    command = ["node", str(script), call, urls, ca_file, str(retry_timeout), *others]
    return str(json.loads(subprocess.check_output(command, timeout=120)))


class FaultTestCase(unittest.TestCase):
    def start_server(
        self, select_reply: Callable[[bytes], Reply], key_path: Path | None = None
    ) -> str:
        """Returns the URL. `select_reply` takes a request's body."""
        return self.start_routing_server(lambda _, body: select_reply(body), key_path)

    def start_routing_server(
        self,
        select_reply: Callable[[str, bytes], Reply],
        key_path: Path | None = None,
        keeps_connections: bool = False,
    ) -> str:
        """Returns the URL. `select_reply` takes a request's target and body."""

        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1" if keeps_connections else "HTTP/1.0"

            def do_POST(self) -> None:
                content = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                reply = select_reply(self.path, content)
                body = (
                    reply.body if isinstance(reply.body, bytes) else json.dumps(reply.body).encode()
                )
                for _ in range(reply.keepalive_count):
                    time.sleep(0.5)
                    if self.headers.get("Prefer") == "processing":
                        self.wfile.write(b"HTTP/1.1 102 Processing\r\n\r\n")
                self.send_response_only(reply.status)
                self.send_header("Content-Type", reply.content_type)
                self.send_header("Content-Length", str(len(body)))
                if reply.cluster_id:
                    self.send_header("Rangelog-Cluster-Id", reply.cluster_id)
                self.end_headers()
                self.wfile.write(body)

            do_GET = do_DELETE = do_POST

        server = self.enterContext(ThreadingHTTPServer(("127.0.0.1", 0), Handler))
        if key_path:
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            context.load_cert_chain(key_path.with_suffix(".pem"), key_path)
            server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        self.addCleanup(server.shutdown)
        return f"{'https' if key_path else 'http'}://127.0.0.1:{server.server_port}"

    def assert_result(
        self,
        call: str,
        create_urls: Callable[[], str],
        expected: str,
        ca_file: str = "",
        retry_timeout: float = 60,
    ) -> None:
        calls: list[Callable[[str, str, str, float], str]] = [call_python, call_typescript]
        for make_call in calls:
            with self.subTest(make_call.__name__):
                self.assertEqual(make_call(call, create_urls(), ca_file, retry_timeout), expected)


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

    def test_permanent_server_error_of_a_broker_keeps_its_code(self) -> None:
        for code in ("ARCHIVE_DAMAGED", "MALFORMED_HEADERS", "UNSUPPORTED_VERSION"):
            self.assert_poll_result(Reply(500, {"code": code, "message": ""}), code)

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

    def reserve_closed_url(self) -> str:
        reserved_socket = self.enterContext(socket.socket())
        reserved_socket.bind(("127.0.0.1", 0))
        return f"http://127.0.0.1:{reserved_socket.getsockname()[1]}"

    def test_stopped_broker_does_not_hide_the_refusal_of_the_majority(self) -> None:
        def start_brokers() -> str:
            """Only a client that continues after its first round gets another code."""

            def start_broker() -> str:
                replies = iter([UNAUTHENTICATED, Reply(400, {"code": "REPEATED", "message": ""})])
                return self.start_server(lambda _: next(replies))

            return ",".join([start_broker(), start_broker(), self.reserve_closed_url()])

        self.assert_result("poll", start_brokers, "UNAUTHENTICATED")

    def test_refusal_of_the_only_responding_broker_counts_at_the_deadline(self) -> None:
        urls = [self.start_server(lambda _: UNAUTHENTICATED)]
        urls += [self.reserve_closed_url() for _ in range(2)]
        self.assert_result("poll", lambda: ",".join(urls), "UNAUTHENTICATED", retry_timeout=3)
        with rangelog.Client(urls, retry_timeout=3) as client:
            self.assertRaises(rangelog.AccessError, client.join_group, "parcels", "billing")


class SlowBrokerTest(FaultTestCase):
    OVERLOADED = Reply(503, {"code": "OVERLOADED", "message": "no memory"})

    def start_broker(self, replies: list[Reply]) -> str:
        pending = iter(replies)
        return self.start_server(lambda body: next(pending) if body else STORED)

    def test_quota_delay_counts_toward_no_timeout(self) -> None:
        """The first batch outlasts all timeouts, and the second one still gets its retry."""
        delayed = Reply(200, {**STORED.body, "throttled": True}, keepalive_count=12)
        start_broker = partial(self.start_broker, [delayed, self.OVERLOADED, STORED])
        self.assert_result("backlog", start_broker, "APPENDED,APPENDED", retry_timeout=4)

    def test_quota_delay_of_a_refused_batch_counts_against_no_later_batch(self) -> None:
        failure = {"lines": [1], "code": "RECORD_TOO_LARGE", "message": "", "outcome": "NOT_STORED"}
        body = {**failure, **STORED.body, "failures": [failure], "throttled": True}
        replies = [Reply(413, body, keepalive_count=12), self.OVERLOADED, STORED]
        start_broker = partial(self.start_broker, replies)
        self.assert_result("last-of-backlog", start_broker, "APPENDED", retry_timeout=4)

    def test_refusals_of_a_throttled_token_count_toward_no_timeout(self) -> None:
        refusal = Reply(503, {**self.OVERLOADED.body, "throttled": True})
        start_broker = partial(self.start_broker, [refusal] * 9 + [STORED])
        self.assert_result("send", start_broker, "APPENDED", retry_timeout=2)

    def test_five_silent_brokers_in_a_row_leave_time_for_the_sixth(self) -> None:
        test_end = threading.Event()

        def start_brokers() -> str:
            asked_ids: list[int] = []

            def select_reply(broker_id: int, _: bytes) -> Reply:
                if broker_id not in asked_ids:
                    asked_ids.append(broker_id)
                if asked_ids.index(broker_id) < 5:
                    test_end.wait()
                    # The client has gone, so the handler's thread ends without a reply.
                    raise SystemExit
                return STORED

            return ",".join(self.start_server(partial(select_reply, index)) for index in range(6))

        try:
            self.assert_result("send", start_brokers, "APPENDED", retry_timeout=30)
        finally:
            test_end.set()


class FailedLineTest(FaultTestCase):
    @staticmethod
    def create_reply(duplicate_lines: list[int], *failures: tuple[int, str, str]) -> Reply:
        entries = [
            {"lines": [line], "code": code, "message": "", "outcome": outcome}
            for line, code, outcome in failures
        ]
        body = {**STORED.body, "duplicateLines": duplicate_lines, "failures": entries}
        return Reply(504, {**entries[0], **body}) if entries else Reply(200, body)

    def assert_outcomes(
        self, replies: list[Reply], expected: str, timeout: float = 60, call: str = "three"
    ) -> None:
        def start_broker() -> str:
            pending = iter(replies)
            return self.start_server(lambda body: next(pending, replies[-1]) if body else STORED)

        self.assert_result(call, start_broker, expected, retry_timeout=timeout)

    def test_temporary_failures_are_repeated_and_stored_lines_keep_their_result(self) -> None:
        replies = [
            self.create_reply([], (2, "TIMEOUT", "UNKNOWN"), (3, "KEY_UNAVAILABLE", "NOT_STORED")),
            self.create_reply(
                [2], (1, "TIMEOUT", "UNKNOWN"), (3, "PRODUCER_STOPPED", "NOT_STORED")
            ),
            self.create_reply([1, 2]),
        ]
        self.assert_outcomes(replies, "APPENDED,DUPLICATE,APPENDED")

    def test_later_refusal_keeps_the_earlier_outcomes(self) -> None:
        replies = [
            self.create_reply([], (2, "TIMEOUT", "UNKNOWN"), (3, "TIMEOUT", "NOT_STORED")),
            Reply(403, {"code": "PERMISSION_DENIED", "message": ""}),
        ]
        expected = "APPENDED,PERMISSION_DENIED UNKNOWN,PERMISSION_DENIED NOT_STORED"
        self.assert_outcomes(replies, expected)

    def test_each_line_has_its_own_failure_at_the_deadline(self) -> None:
        reply = self.create_reply(
            [], (2, "TIMEOUT", "UNKNOWN"), (3, "PRODUCER_STOPPED", "NOT_STORED")
        )
        self.assert_outcomes([reply], "APPENDED,TIMEOUT UNKNOWN,PRODUCER_STOPPED NOT_STORED", 1)

    def test_failures_of_a_throttled_token_end_at_the_deadline(self) -> None:
        reply = self.create_reply([], (2, "TIMEOUT", "UNKNOWN"))
        throttled = reply._replace(body={**reply.body, "throttled": True})
        replies = [*[throttled] * 12, STORED]
        self.assert_outcomes(replies, "APPENDED,TIMEOUT UNKNOWN,APPENDED", 2)

    def test_permanent_failure_is_not_repeated(self) -> None:
        replies = [self.create_reply([], (2, "STALE_SEQUENCE", "NOT_STORED")), STORED]
        self.assert_outcomes(replies, "APPENDED,STALE_SEQUENCE NOT_STORED,APPENDED")


class SessionTest(FaultTestCase):
    def test_session_that_ends_without_a_response_is_left(self) -> None:
        def start_broker() -> str:
            worker_ids = iter(["first", "second"])
            has_left = threading.Event()

            def select_reply(target: str, _: bytes) -> Reply:
                path = urlsplit(target).path
                if path.endswith("/workers"):
                    return Reply(200, {"workerId": next(worker_ids)})
                if path.endswith("/first/poll"):
                    return Reply(502, b"", "text/html")
                if path.endswith("/first"):
                    has_left.set()
                if not path.endswith("/poll"):
                    return Reply(200, {})
                batch = {"records": [], "generation": str(int(has_left.wait(8))), "batchId": "1"}
                return Reply(200, msgpack.packb(batch), "application/vnd.msgpack")

            return self.start_routing_server(select_reply)

        self.assert_result("rejoin", start_broker, "generation 1")

    def test_worker_reports_archive_damage_and_then_joins_again(self) -> None:
        def start_broker() -> str:
            worker_ids = iter(["first", "second"])

            def select_reply(target: str, _: bytes) -> Reply:
                path = urlsplit(target).path
                if path.endswith("/workers"):
                    return Reply(200, {"workerId": next(worker_ids)})
                if path.endswith("/first/poll"):
                    return Reply(500, {"code": "ARCHIVE_DAMAGED", "message": ""})
                batch = {"records": [], "generation": "2", "batchId": "1"}
                return Reply(200, msgpack.packb(batch), "application/vnd.msgpack")

            return self.start_routing_server(select_reply)

        self.assert_result("poll-after-error", start_broker, "ARCHIVE_DAMAGED, generation 2")


class SelectionTest(FaultTestCase):
    def test_key_or_slice_is_read_to_its_end_while_other_keys_are_unavailable(self) -> None:
        def select_reply(target: str, _: bytes) -> Reply:
            query = parse_qs(urlsplit(target).query)
            if query.get("from") == ["latest"] and "keyBase64" not in query:
                return Reply(504, {"code": "TIMEOUT", "message": "some keys are unavailable"})
            cursor = query.get("end", ["c"])[0]
            body = {"records": [], "cursor": cursor, "end": "selected end", "atEnd": False}
            return Reply(200, msgpack.packb(body), "application/vnd.msgpack")

        for call in ("key-to-end", "slice-to-end"):
            start_broker = partial(self.start_routing_server, select_reply)
            self.assert_result(call, start_broker, "selected end", retry_timeout=1)


class LargeCursorTest(unittest.TestCase):
    def test_python_passes_a_large_cursor_outside_the_url_that_httpx_limits(self) -> None:
        """From release 0.24, httpx refuses a URL of over 64 KiB. This one may be older."""
        cursor = "c" * 100_000
        body = msgpack.packb({"records": [], "cursor": "d", "atEnd": False})
        headers = {"Content-Type": "application/vnd.msgpack"}
        response = httpx.Response(200, content=body, headers=headers)
        self.enterContext(mock.patch("rangelog._transport._SUPPORTS_TARGET", True))
        send = self.enterContext(mock.patch.object(httpx.Client, "request", return_value=response))

        with rangelog.Client("http://127.0.0.1:1") as client:
            client.create_consumer("parcels", cursor=cursor).poll()

        (_, url), options = send.call_args
        self.assertLess(len(url) + len(str(options.get("params"))), 1 << 16)
        target = urlsplit(options["extensions"]["target"].decode())
        self.assertEqual(target.path, "/v1/topics/parcels/records")
        self.assertEqual(parse_qs(target.query)["cursor"], [cursor])


class SendTimeTest(FaultTestCase):
    def test_all_copies_of_a_batch_have_its_first_send_time(self) -> None:
        send_times: list[str] = []

        def start_broker() -> str:
            offers = iter(["first", "second"])
            replies = iter([Reply(504, {"code": "TIMEOUT", "message": ""}), STORED])

            def select_reply(target: str, body: bytes) -> Reply:
                if not body:
                    return Reply(200, {**STORED.body, "sendTime": next(offers)})
                send_times.extend(parse_qs(urlsplit(target).query)["sendTime"])
                return next(replies)

            return self.start_routing_server(select_reply)

        self.assert_result("send", start_broker, "APPENDED")
        self.assertEqual(send_times, ["first"] * 4)

    def test_producer_is_established_after_its_first_acknowledgement(self) -> None:
        flags: list[bool] = []

        def select_reply(target: str, body: bytes) -> Reply:
            if body:
                flags.append("established=true" in target)
            return Reply(200, {**STORED.body, "sendTime": "now"})

        start_broker = partial(self.start_routing_server, select_reply)
        self.assert_result("backlog", start_broker, "APPENDED,APPENDED")
        self.assertEqual(flags, [False, True] * 2)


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

    def test_ca_without_a_key_usage_is_trusted_with_the_defaults_of_python_3_13(self) -> None:
        self.run_openssl(NEW_CERTIFICATE.format("plain"))
        self.issue_certificate("broker", "plain", " -addext subjectAltName=IP:127.0.0.1")
        url = self.start_server(lambda _: STORED, self.directory / "broker.key")
        ca_file = str(self.directory / "plain.pem")
        context = ssl.create_default_context(cafile=ca_file)
        context.verify_flags |= ssl.VERIFY_X509_STRICT

        with mock.patch("ssl.create_default_context", return_value=context):
            self.assert_result("send", lambda: url, "APPENDED", ca_file)

    def test_running_client_leaves_a_broker_once_its_ca_file_revokes_it(self) -> None:
        command = "ca -config ca.cnf -cert ca.pem -keyfile ca.key"
        self.run_openssl(f"{command} -revoke direct.pem")
        self.run_openssl(f"{command} -gencrl -crldays 1 -out list.pem")
        ca_path = self.directory / "trusted"
        ca_text, list_text = [(self.directory / n).read_text() for n in ("ca.pem", "list.pem")]

        def start_broker(invalid_text: str) -> str:
            """An invalid file, which must change nothing, precedes the revocation by 3 s."""
            ca_path.write_text(ca_text)
            pending_texts = [ca_text + list_text, *[None] * 60, invalid_text]

            def select_reply(_: str, body: bytes) -> Reply:
                if body and pending_texts and (text := pending_texts.pop()):
                    ca_path.write_text(text)
                return STORED

            self.addCleanup(self.assertFalse, pending_texts)
            key_path = self.directory / "direct.key"
            return self.start_routing_server(select_reply, key_path, keeps_connections=True)

        for invalid_text in ("invalid", ca_text[:200]):
            start = partial(start_broker, invalid_text)
            self.assert_result("reload", start, "TLS_FAILED NOT_STORED", str(ca_path))

    def test_ca_file_can_have_comments_a_byte_order_mark_and_crlf(self) -> None:
        command = "ca -config ca.cnf -cert ca.pem -keyfile ca.key"
        self.run_openssl(f"{command} -revoke direct.pem")
        self.run_openssl(f"{command} -gencrl -crldays 1 -out list.pem")
        ca_text, list_text = [(self.directory / n).read_text() for n in ("ca.pem", "list.pem")]
        comment = textwrap.indent(ca_text + list_text, "# ")
        url = self.start_server(lambda _: STORED, self.directory / "direct.key")
        ca_path = self.directory / "trusted"
        for text, expected in [
            (comment + ca_text, "APPENDED"),
            (comment + ca_text + list_text, "TLS_FAILED NOT_STORED"),
            (ca_text + "# no final newline" + list_text, "TLS_FAILED NOT_STORED"),
            (ca_text + "# x" + list_text.replace("\n", " \n"), "TLS_FAILED NOT_STORED"),
            ("\ufeff" + ca_text.replace("\n", "\r\n"), "APPENDED"),
            ("\ufeff" + (list_text + ca_text).replace("\n", "\r\n"), "TLS_FAILED NOT_STORED"),
        ]:
            ca_path.write_text(text, "utf-8")
            self.assert_result("send-with-ca-file", lambda: url, expected, str(ca_path))

    def test_revoked_broker_gets_no_request(self) -> None:
        self.assert_only_revoked_is_refused("direct", refused="direct", accepted="indirect")

    def test_broker_of_a_revoked_intermediate_gets_no_request(self) -> None:
        self.assert_only_revoked_is_refused("intermediate", refused="indirect", accepted="direct")
