"""Calls in signal handlers, and exits without a close."""

import itertools
import json
import subprocess
import sys
import threading
import time
from base64 import b64decode
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial
from types import FrameType
from typing import Any
from unittest import mock

import msgpack
from servers import CLIENTS_DIRECTORY, WAIT_TIMEOUT
from test_faults import STORED, FaultTestCase, Reply

import rangelog
from rangelog._transport import Transport


def run_interrupted(call: Callable[[], object], handler: Callable[[], object], index: int) -> bool:
    """Runs `handler` before line number `index` that `call` executes in the client, as a signal
    would. Returns whether the call has that many lines."""
    line_indexes = itertools.count()
    result: Future[bool] = Future()

    def trace_line(frame: FrameType, event: str, _: object) -> Any:
        if event == "line" and next(line_indexes) == index:
            handler()
        return trace_line if frame.f_globals["__name__"].startswith("rangelog") else None

    def run_call() -> None:
        sys.settrace(trace_line)
        try:
            call()
            result.set_result(next(line_indexes) > index)
        except BaseException as error:
            result.set_exception(error)

    threading.Thread(target=run_call, daemon=True).start()
    return result.result(WAIT_TIMEOUT)


class ShutdownTest(FaultTestCase):
    def setUp(self) -> None:
        self.values: list[bytes] = []

    def store_lines(self, body: bytes) -> Reply:
        self.values += [b64decode(json.loads(line)["valueBase64"]) for line in body.splitlines()]
        return STORED

    def test_handler_can_interrupt_a_send_at_each_line(self) -> None:
        client = rangelog.Client(self.start_server(self.store_lines))

        def send_value(producer: rangelog.Producer, value: bytes) -> None:
            try:
                producer.send("k", value).wait_for_result()
                acknowledged.append(value)
            except rangelog.SendError as error:
                self.assertEqual((error.code, error.outcome), ("CLOSED", "NOT_STORED"))

        def run_handler(producer: rangelog.Producer, closes: bool) -> None:
            send_value(producer, b"handler")
            if closes:
                producer.close()

        for closes in (False, True):
            for index in itertools.count():
                acknowledged: list[bytes] = []
                self.values.clear()
                producer = client.create_producer("parcels")
                call = partial(send_value, producer, b"main")
                is_interrupted = run_interrupted(
                    call, partial(run_handler, producer, closes), index
                )
                producer.close()
                self.assertCountEqual(self.values, acknowledged, f"at line {index}")
                if not is_interrupted:
                    break
        client.close()

    def test_handler_can_close_a_client_whose_pool_is_locked(self) -> None:
        client = rangelog.Client(self.start_server(self.store_lines))
        producer = client.create_producer("parcels")
        with client._transport._pools.get_value().borrow_pool() as pool:
            # With its lock held by the interrupted call, any use of this pool would deadlock.
            with mock.patch.object(pool, "request"), mock.patch.object(pool, "close") as close:
                producer.send("k", "v")
                client.close()
                close.assert_not_called()
        self.assertEqual((self.values, pool.is_closed), ([b"v"], True))

    def test_worker_that_is_closed_during_a_poll_does_not_join_again(self) -> None:
        joins: list[str] = []

        def select_reply(target: str, _: bytes) -> Reply:
            if "/poll" in target and len(joins) == 1:
                close_resource()
                return Reply(404, {"code": "WORKER_NOT_FOUND", "message": "it has left"})
            if "/poll" in target:
                batch = {"records": [[b"k", b"v", [], 1]], "generation": "1", "batchId": "1"}
                return Reply(200, msgpack.packb(batch), "application/vnd.msgpack")
            if target.split("?")[0].endswith("/workers"):
                joins.append(target)
            return Reply(200, {"workerId": "first"})

        for closes_client in (False, True):
            joins.clear()
            with rangelog.Client(self.start_routing_server(select_reply)) as client:
                worker = client.join_group("parcels", "billing")
                close_resource = client.close if closes_client else worker.close
                self.assertEqual((list(worker), len(joins)), ([], 1))

    def test_call_on_a_closed_client_fails_with_its_own_error(self) -> None:
        transport = Transport([self.start_server(self.store_lines)], None, None, 1, False, None)
        transport.close()
        with self.assertRaisesRegex(rangelog.RangelogError, "CLOSED"):
            transport.send_to_any_broker("GET", "/cluster")

    def run_python(self, url: str, statement: str) -> str:
        source = (
            "import multiprocessing, rangelog, sys\n"
            "def send(): rangelog.Client(sys.argv[1]).create_producer('parcels').send('k', 'v')\n"
        )
        return self.read_stderr([sys.executable, "-c", source + statement, url])

    def read_stderr(self, command: list[str]) -> str:
        result = subprocess.run(command, capture_output=True, text=True, timeout=WAIT_TIMEOUT)
        self.assertEqual(result.returncode, 0, result.stderr)
        return result.stderr

    def test_python_flushes_at_exit(self) -> None:
        url = self.start_server(self.store_lines)
        in_child = "multiprocessing.get_context('fork').Process(target=send).start()"
        self.assertEqual(self.run_python(url, "send()") + self.run_python(url, in_child), "")
        self.assertEqual(self.values, [b"v", b"v"])

    def test_python_flushes_a_producer_that_a_child_creates_before_its_target(self) -> None:
        statement = (
            "import multiprocessing.util, os; os.register_at_fork(after_in_child=send)\n"
            "multiprocessing.get_context('fork').Process().start()"
        )
        self.assertEqual(self.run_python(self.start_server(self.store_lines), statement), "")
        self.assertEqual(self.values, [b"v"])

    def test_python_stores_sends_that_follow_its_exit_callbacks(self) -> None:
        def store_lines_slowly(body: bytes) -> Reply:
            # A process that does not wait has ended before it gets the topic's ID.
            time.sleep(0.3)
            return self.store_lines(body)

        url = self.start_server(store_lines_slowly)
        header = (
            "import atexit, multiprocessing, sys, threading\n"
            "def create():\n"
            "  import rangelog; return rangelog.Client(sys.argv[1]).create_producer('parcels')\n"
            "def send_late(get_producer):\n"
            "  threading.main_thread().join(); get_producer().send('k', 'v')\n"
            "def start_thread(get_producer):\n"
            "  threading.Thread(target=send_late, args=[get_producer]).start()\n"
            "def run_child(target):\n"
            "  multiprocessing.get_context('fork').Process(target=target).start()\n"
        )
        for statement in [
            "atexit.register(lambda: producer.send('k', 'v')); producer = create()",
            "run_child(lambda: start_thread(lambda producer=create(): producer))",
            "run_child(lambda: start_thread(create))",
        ]:
            with self.subTest(statement):
                self.values.clear()
                stderr = self.read_stderr([sys.executable, "-c", header + statement, url])
                self.assertEqual((stderr, self.values), ("", [b"v"]))

    def test_exit_handler_that_precedes_the_flush_sends_in_batches(self) -> None:
        bodies: list[bytes] = []

        def record_request(body: bytes) -> Reply:
            bodies.append(body)
            return self.store_lines(body)

        statement = (
            "import atexit; producer = rangelog.Client(sys.argv[1]).create_producer('parcels')\n"
            "atexit.register(lambda: [producer.send('k', 'v') for _ in range(200)])"
        )
        self.assertEqual(self.run_python(self.start_server(record_request), statement), "")
        self.assertEqual(len(self.values), 200)
        self.assertLess(len(bodies), 200)

    def test_python_stores_the_sends_of_any_exit_handler_in_batches(self) -> None:
        bodies: list[bytes] = []

        def record_request(body: bytes) -> Reply:
            # A process that does not wait has ended before it gets the topic's ID.
            time.sleep(0 if body else 0.3)
            bodies.append(body)
            return self.store_lines(body)

        url = self.start_server(record_request)
        header = (
            "import atexit, sys\n"
            "def create():\n"
            "  import rangelog; return rangelog.Client(sys.argv[1]).create_producer('parcels')\n"
            "def send(producer):\n"
            "  for _ in range(200): producer.send('k', 'v')\n"
            "def send_in_thread():\n"
            "  import threading; thread = threading.Thread(target=send, args=[producer])\n"
            "  thread.start(); thread.join()\n"
        )
        statements = [
            "atexit.register(lambda: send(producer)); producer = create()",
            "import multiprocessing, rangelog; atexit.register(lambda: send(producer))\n"
            "multiprocessing.Pool(1).terminate(); producer = create()",
        ]
        # Python 3.12 refuses a new thread in an exit handler, with a RuntimeError.
        if sys.version_info[:2] != (3, 12):
            statements += [
                "atexit.register(lambda: send(create()))",
                "atexit.register(send_in_thread); producer = create()",
            ]
        for statement in statements:
            with self.subTest(statement):
                self.values.clear()
                bodies.clear()
                stderr = self.read_stderr([sys.executable, "-c", header + statement, url])
                self.assertEqual((stderr, len(self.values)), ("", 200))
                self.assertLess(len(bodies), 200)

    def test_earlier_failure_drops_no_send_of_a_late_exit_handler(self) -> None:
        def select_reply(body: bytes) -> Reply:
            if b'"sequence":0,' in body:
                return Reply(403, {"code": "PERMISSION_DENIED", "message": ""})
            # A process that does not wait has ended before the response to its first batch.
            time.sleep(0.3)
            return self.store_lines(body)

        source = (
            "import atexit, contextlib, sys\n"
            "atexit.register(lambda: [producer.send('k', bytes(700_000)) for _ in range(2)])\n"
            "import rangelog; producer = rangelog.Client(sys.argv[1]).create_producer('parcels')\n"
            "with contextlib.suppress(rangelog.SendError):\n"
            "  producer.send('k', 'v').wait_for_result()"
        )
        self.read_stderr([sys.executable, "-c", source, self.start_server(select_reply)])
        self.assertEqual(len(self.values), 2)

    def test_send_during_the_finalization_of_the_interpreter_is_refused(self) -> None:
        statement = (
            "class Sender:\n"
            "  producer = rangelog.Client(sys.argv[1]).create_producer('parcels')\n"
            "  def __del__(self): self.producer.send('k', 'v')\n"
            "sender = Sender()"
        )
        stderr = self.run_python(self.start_server(self.store_lines), statement)
        self.assertIn("the interpreter is finalizing", stderr)

    def test_failure_at_exit_is_logged_once(self) -> None:
        url = self.start_server(lambda _: Reply(403, {"code": "PERMISSION_DENIED", "message": ""}))
        self.assertEqual(self.run_python(url, "send()").count("were not acknowledged"), 1)

    def test_late_send_waits_in_a_batch_that_a_daemon_has_started(self) -> None:
        def store_lines_slowly(body: bytes) -> Reply:
            time.sleep(0.5)
            return self.store_lines(body)

        source = (
            "import atexit, sys, threading, time\n"
            "def send_late():\n"
            "  for value in ('in flight', 'queued'):\n"
            "    threading.Thread(target=producer.send, args=['k', value], daemon=True).start()\n"
            "    time.sleep(0.2)\n"
            "  producer.send('k', 'last')\n"
            "atexit.register(send_late)\n"
            "import rangelog; producer = rangelog.Client(sys.argv[1]).create_producer('parcels')"
        )
        self.read_stderr([sys.executable, "-c", source, self.start_server(store_lines_slowly)])
        self.assertIn(b"last", self.values)

    def test_late_failure_is_logged_and_still_raised_by_a_flush(self) -> None:
        url = self.start_server(lambda _: Reply(403, {"code": "PERMISSION_DENIED", "message": ""}))
        source = (
            "import atexit, sys\n"
            "atexit.register(lambda: (producer.send('k', 'v'), producer.flush()))\n"
            "import rangelog; producer = rangelog.Client(sys.argv[1]).create_producer('parcels')"
        )
        stderr = self.read_stderr([sys.executable, "-c", source, url])
        self.assertRegex(stderr, "(?s)were not acknowledged.*Traceback.*PERMISSION_DENIED")

    def test_sends_that_are_dropped_at_exit_are_reported(self) -> None:
        url = self.start_server(lambda _: Reply(403, {"code": "PERMISSION_DENIED", "message": ""}))
        self.assertIn("were not acknowledged", self.run_python(url, "send()"))
        script = CLIENTS_DIRECTORY / "typescript/dist/tests/run-call.js"
        stderr = self.read_stderr(["node", str(script), "exit", url, "", "60"])
        self.assertIn("1 records were not acknowledged", stderr)
