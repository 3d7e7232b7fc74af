"""Sends records in batches, from a background thread."""

import json
import operator
import threading
import time
import uuid
from binascii import b2a_base64
from collections import deque
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from typing import Any, Literal, Self

from rangelog._process import ProcessKey, describe_inheritance, get_process_key
from rangelog._transport import Transport, format_path
from rangelog.errors import RangelogError, SendError

_MAX_BATCH_BYTES = 1 << 20
_MAX_BATCH_COUNT = 16
_MAX_SEQUENCE = 2**63 - 2

# A request that has failed with one of these codes, and without "failures", has stored nothing.
_NOT_STORED_CODES = {
    "HOST_NOT_ALLOWED",
    "INVALID_ARGUMENT",
    "MALFORMED_INPUT",
    "MALFORMED_REQUEST",
    "OVERLOADED",
    "PERMISSION_DENIED",
    "RECORD_TOO_LARGE",
    "REQUEST_TOO_LARGE",
    "RESOURCE_EXHAUSTED",
    "TLS_FAILED",
    "TOPIC_NOT_FOUND",
    "TOPIC_REPLACED",
    "UNAUTHENTICATED",
    "UNSUPPORTED_VERSION",
    "WRONG_CLUSTER",
}

Headers = Mapping[str, str | bytes] | Iterable[tuple[str, str | bytes]]


@dataclass
class _Batch:
    """One request. Its line numbers count from 1."""

    deadline: float
    process_key: ProcessKey = field(default_factory=get_process_key)
    # One append adds a line and numbers it, so that no interrupt can separate the two.
    lines: list[bytes] = field(default_factory=list)
    size_bytes: int = 0
    is_sealed: bool = False
    duplicate_lines: frozenset[int] = frozenset()
    errors_by_line: dict[int, SendError] = field(default_factory=dict)
    completion: threading.Event = field(default_factory=threading.Event)


@dataclass(slots=True, repr=False, eq=False)
class Delivery:
    """The future outcome of one send."""

    _batch: _Batch
    _line_number: int

    def wait_for_result(self) -> Literal["APPENDED", "DUPLICATE"]:
        """Returns once the record is durable, or raises SendError."""
        if not self._batch.completion.is_set():
            _require_process(self._batch.process_key, "UNKNOWN")
            self._batch.completion.wait()
        if self._line_number in self._batch.errors_by_line:
            raise self._batch.errors_by_line[self._line_number].with_traceback(None)
        return "DUPLICATE" if self._line_number in self._batch.duplicate_lines else "APPENDED"


class Producer:
    """Stores the records of each key in send order, and none twice. Thread-safe.

    One request is in flight at a time, and the records that are sent meanwhile form the next.
    It sends only to the topic that has the name at its first send. It works only in the
    process that created it, because a copy would use the same sequences for other records.
    """

    def __init__(self, transport: Transport, topic: str, producer_id: str | None) -> None:
        self._process_key = get_process_key()
        self._transport = transport
        self._path = format_path("topics", topic, "records")
        self._has_own_sequences = producer_id is None
        self._producer_id = _create_producer_id() if producer_id is None else producer_id
        self._topic_id: str | None = None
        self._next_sequence = 0
        self._batches: deque[_Batch] = deque()
        self._unreported_error: SendError | None = None
        self._is_closed = False
        self._lock = threading.RLock()
        self._condition = threading.Condition(self._lock)
        threading.Thread(target=self._send_batches, name="rangelog-producer", daemon=True).start()

    def send(
        self,
        key: str | bytes,
        value: str | bytes,
        headers: Headers = (),
        *,
        sequence: int | None = None,
    ) -> Delivery:
        """Queues a record, and blocks while 16 MiB are queued. Strings are stored as UTF-8."""
        if (sequence is None) != self._has_own_sequences:
            raise ValueError("sequence must be passed exactly if the producer has a producer_id")
        _require_process(self._process_key, "NOT_STORED")
        # Formatting would truncate a float, and so give different records one sequence.
        if sequence is not None and not 0 <= operator.index(sequence) <= _MAX_SEQUENCE:
            raise ValueError(f"sequence must be from 0 to {_MAX_SEQUENCE}, but is {sequence}")
        fields = b'"keyBase64":"%b","valueBase64":"%b"%b' % (
            _encode_base64(key),
            _encode_base64(value),
            _encode_headers(headers) if headers else b"",
        )
        # Entering the condition would take two more Python calls per record.
        with self._lock:
            batch = self._reserve_space(len(fields))
            if sequence is None:
                sequence = self._next_sequence
                self._next_sequence += 1
            line = b'{"sequence":%d,%b}\n' % (sequence, fields)
            batch.size_bytes += len(line)
            batch.lines.append(line)
            return Delivery(batch, len(batch.lines))

    def flush(self) -> None:
        """Waits for all earlier sends, and raises the first SendError since the last flush."""
        _require_process(self._process_key, "UNKNOWN")
        with self._condition:
            batches = list(self._batches)
        for batch in batches:
            batch.completion.wait()
        with self._condition:
            error, self._unreported_error = self._unreported_error, None
        # A concurrent flush may have taken the error of a batch that this one has waited for.
        for batch in batches:
            error = error or next(iter(batch.errors_by_line.values()), None)
        if error:
            raise error

    @property
    def is_closed(self) -> bool:
        return self._is_closed

    def close(self) -> None:
        """Refuses further sends, and flushes. In a forked child, it does nothing."""
        if self._process_key != get_process_key():
            return
        with self._condition:
            self._is_closed = True
            self._condition.notify_all()
        self.flush()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _reserve_space(self, size_bytes: int) -> _Batch:
        while not self._is_closed:
            last = self._batches[-1] if self._batches else None
            if last and not last.is_sealed and last.size_bytes + size_bytes <= _MAX_BATCH_BYTES:
                return last
            if len(self._batches) < _MAX_BATCH_COUNT:
                self._batches.append(_Batch(time.monotonic() + self._transport.retry_timeout))
                self._condition.notify_all()
                return self._batches[-1]
            self._condition.wait()
        raise SendError("CLOSED", "the producer is closed", {"outcome": "NOT_STORED"})

    def _send_batches(self) -> None:
        while True:
            with self._condition:
                self._condition.wait_for(lambda: self._batches or self._is_closed)
                if not self._batches:
                    return
                batch = self._batches[0]
                batch.is_sealed = True
            self._send_batch(batch)
            with self._condition:
                first_error = next(iter(batch.errors_by_line.values()), None)
                self._unreported_error = self._unreported_error or first_error
                self._batches.popleft().lines.clear()
                self._condition.notify_all()
            batch.completion.set()

    def _post_lines(self, api_url: str, timeout: float, body: bytes) -> Any:
        query = {"producerId": self._producer_id, "topicId": self._topic_id}
        url = api_url + self._path
        return self._transport.send_request("POST", url, timeout, query=query, body=body)

    def _send_batch(self, batch: _Batch) -> None:
        may_be_stored = False

        def post_batch(api_url: str, timeout: float) -> Any:
            nonlocal may_be_stored
            if self._topic_id is None:
                # No record is sent without the ID, so no late copy can reach a later topic.
                self._topic_id = self._post_lines(api_url, timeout, b"").get("topicId")
            try:
                return self._post_lines(api_url, timeout, b"".join(batch.lines))
            except RangelogError as error:
                # A retry of a failed line could store it after a later line of its key.
                if "failures" in error.fields:
                    return error.fields
                may_be_stored |= error.code not in _NOT_STORED_CODES
                raise

        def fail_lines(lines: Iterable[int], code: str, message: str, outcome: str) -> None:
            error = SendError(code, message, {"outcome": "UNKNOWN" if may_be_stored else outcome})
            batch.errors_by_line.update(dict.fromkeys(lines, error))

        all_lines = range(1, len(batch.lines) + 1)
        try:
            response = self._transport.run_with_failover(post_batch, batch.deadline)
            batch.duplicate_lines = frozenset(response["duplicateLines"])
            for entry in response["failures"]:
                fail_lines(entry["lines"], entry["code"], entry["message"], entry["outcome"])
                if entry["code"] == "STALE_SEQUENCE" and self._has_own_sequences:
                    # Keys that have lost their producer state accept only IDs that are newer.
                    self._producer_id = _create_producer_id()
        except RangelogError as error:
            outcome = "UNKNOWN" if error.code == "UNEXPECTED_RESPONSE" else "NOT_STORED"
            fail_lines(all_lines, error.code, error.message, outcome)
        except Exception as error:
            # Without this thread, every flush would wait forever.
            fail_lines(all_lines, "INTERNAL", repr(error), "UNKNOWN")


def _require_process(process_key: ProcessKey, outcome: str) -> None:
    if process_key != get_process_key():
        raise SendError("CLOSED", describe_inheritance("producer"), {"outcome": outcome})


def _create_producer_id() -> str:
    return f"python-{uuid.uuid4()}~since-{int(time.time())}"


def _encode_base64(data: str | bytes) -> bytes:
    return b2a_base64(data.encode() if isinstance(data, str) else data, newline=False)


def _encode_headers(headers: Headers) -> bytes:
    pairs = headers.items() if isinstance(headers, Mapping) else headers
    return b',"headers":[%b]' % b",".join(
        b'{"name":%b,"valueBase64":"%b"}' % (_encode_header_name(name), _encode_base64(value))
        for name, value in pairs
    )


def _encode_header_name(name: str) -> bytes:
    if not isinstance(name, str):
        raise TypeError(f"a header name must be a str, but is {name!r}")
    # The broker refuses a whole request for one name that is not UTF-8, so encode() fails here.
    return json.dumps(name, ensure_ascii=False).encode()
