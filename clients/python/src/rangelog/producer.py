"""Sends records in batches, from a background thread."""

import itertools
import json
import operator
import sys
import threading
import time
import uuid
from binascii import b2a_base64
from collections import deque
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from typing import Any, Literal, Self

from rangelog._attempts import BatchAttempts, find_temporary_failure
from rangelog._exit import get_exit_callbacks, is_child_exiting, is_process_exiting, run_before_exit
from rangelog._process import ProcessKey, describe_inheritance, get_process_key
from rangelog._transport import LOGGER, Transport, format_path
from rangelog.errors import RangelogError, SendError

_MAX_BATCH_BYTES = 1 << 20
_MAX_BATCH_COUNT = 16
_MAX_SEQUENCE = 2**63 - 2
# A signal handler that waits between a check and its wait can consume the notification.
_RECHECK_INTERVAL = 1.0
# Brokers accept a send time for at least two minutes, which must also cover the batch's retries.
_MAX_SEND_TIME_AGE = 10.0
# A broker fails a line after this time, which excludes the delay by a quota.
_BROKER_SEND_TIMEOUT = 30.0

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
class _Outcomes:
    """The result of one batch. Its line numbers count from 1."""

    condition: threading.Condition
    process_key: ProcessKey = field(default_factory=get_process_key)
    duplicate_lines: frozenset[int] = frozenset()
    errors_by_line: dict[int, SendError] = field(default_factory=dict)
    is_complete: bool = False

    def wait_for_completion(self) -> None:
        with self.condition:
            while not self.is_complete:
                self.condition.wait(_RECHECK_INTERVAL)


@dataclass
class _Batch:
    """One request."""

    deadline: float
    outcomes: _Outcomes
    lines: list[bytes] = field(default_factory=list)
    size_bytes: int = 0
    # Set when the request is built. Later lines are not part of it.
    sent_line_count: int | None = None
    # No exit callback waits for it, so its sends must.
    is_late: bool = field(default_factory=is_child_exiting)
    has_waiting_thread: bool = False


@dataclass(slots=True, repr=False, eq=False)
class Delivery:
    """The future outcome of one send."""

    _outcomes: _Outcomes
    _line_number: int

    def wait_for_result(self) -> Literal["APPENDED", "DUPLICATE"]:
        """Returns once the record is durable, or raises SendError."""
        if not self._outcomes.is_complete:
            _require_process(self._outcomes.process_key, "UNKNOWN")
            self._outcomes.wait_for_completion()
        if self._line_number in self._outcomes.errors_by_line:
            raise self._outcomes.errors_by_line[self._line_number].with_traceback(None)
        return "DUPLICATE" if self._line_number in self._outcomes.duplicate_lines else "APPENDED"


class Producer:
    """Stores the records of each key in send order, and none twice. Thread-safe.

    One request is in flight at a time, and the records that are sent meanwhile form the next.
    It sends only to the topic that has the name at its first send. It works only in the
    process that created it, because a copy would use the same sequences for other records.

    A signal handler can call it in the middle of another call. Each wait therefore uses the
    condition, which also releases the lock that the interrupted call holds.
    """

    def __init__(self, transport: Transport, topic: str, producer_id: str | None) -> None:
        self._process_key = get_process_key()
        self._transport = transport
        self._topic = topic
        self._path = format_path("topics", topic, "records")
        self._has_own_sequences = producer_id is None
        self._producer_id = _create_producer_id() if producer_id is None else producer_id
        self._topic_id: str | None = None
        self._send_time: str | None = None
        self._is_established = False
        self._lookup_times = (0.0, 0.0)
        self._sequences = itertools.count()
        self._throttled_duration = 0.0
        self._open_batch: _Batch | None = None
        self._has_sender_ended = False
        self._batches: deque[_Batch] = deque()
        self._unreported_error: SendError | None = None
        self._logged_error: BaseException | None = None
        self._is_closed = False
        self._lock = threading.RLock()
        self._condition = threading.Condition(self._lock)
        threading.Thread(target=self._send_batches, name="rangelog-producer", daemon=True).start()
        get_exit_callbacks().add(self._flush_at_exit)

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
        if sys.is_finalizing():
            # The sender's thread no longer runs.
            raise SendError("CLOSED", "the interpreter is finalizing", {"outcome": "NOT_STORED"})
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
            while True:
                batch = self._reserve_space(len(fields))
                number = next(self._sequences) if sequence is None else sequence
                line = b'{"sequence":%d,%b}\n' % (number, fields)
                batch.size_bytes += len(line)
                min_index = len(batch.lines)
                batch.lines.append(line)
                # A signal handler may have added lines, or waited until the batch was sent.
                line_number = batch.lines.index(line, min_index) + 1
                if batch.sent_line_count is None:
                    if not self._has_sender_ended:
                        break
                elif line_number <= batch.sent_line_count:
                    break
        if batch.is_late and not batch.has_waiting_thread:
            if run_before_exit(batch.outcomes.wait_for_completion):
                batch.has_waiting_thread = True
        return Delivery(batch.outcomes, line_number)

    def flush(self) -> None:
        """Waits for all earlier sends, and raises the first SendError since the last flush."""
        _require_process(self._process_key, "UNKNOWN")
        with self._condition:
            # The caller may have interrupted a send before its notification.
            self._condition.notify_all()
            pending = [] if self._has_sender_ended else [b.outcomes for b in list(self._batches)]
        for outcomes in pending:
            outcomes.wait_for_completion()
        with self._condition:
            error, self._unreported_error = self._unreported_error, None
        # A concurrent flush may have taken the error of a batch that this one has waited for.
        for outcomes in pending:
            error = error or next(iter(outcomes.errors_by_line.values()), None)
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
        try:
            self.flush()
        finally:
            if not self._batches:
                get_exit_callbacks().discard(self._flush_at_exit)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _flush_at_exit(self) -> None:
        try:
            self.flush()
        except SendError as error:
            self._log_failure(error)
            # Later code may still flush.
            self._unreported_error = self._unreported_error or error
        except KeyboardInterrupt as error:
            self._log_failure(error)
            get_exit_callbacks().discard(self._flush_at_exit)

    def _log_failure(self, error: BaseException) -> None:
        if error is not self._logged_error:
            self._logged_error = error
            LOGGER.error("Records for topic %r were not acknowledged: %r", self._topic, error)

    def _read_timeout_clock(self) -> float:
        return time.monotonic() - self._throttled_duration

    def _reserve_space(self, size_bytes: int) -> _Batch:
        while not self._is_closed:
            last = self._open_batch
            if last and last.sent_line_count is None and last is self._batches[-1]:
                if last.size_bytes + size_bytes <= _MAX_BATCH_BYTES:
                    return last
            if len(self._batches) < _MAX_BATCH_COUNT:
                deadline = self._read_timeout_clock() + self._transport.retry_timeout
                batch = _Batch(deadline, _Outcomes(self._condition))
                self._batches.append(batch)
                self._condition.notify_all()
                # A signal handler must not wait for a batch of which the sender does not know.
                self._open_batch = batch
                return batch
            self._condition.wait(_RECHECK_INTERVAL)
        raise SendError("CLOSED", "the producer is closed", {"outcome": "NOT_STORED"})

    def _send_batches(self) -> None:
        while True:
            with self._condition:
                self._condition.wait_for(lambda: self._batches or self._is_closed)
                if not self._batches:
                    self._has_sender_ended = True
                    return
                batch = self._batches[0]
                batch.sent_line_count = len(batch.lines)
                lines = list(batch.lines)
            self._send_batch(lines, batch.deadline, batch.outcomes)
            first_error = next(iter(batch.outcomes.errors_by_line.values()), None)
            if first_error and is_process_exiting():
                self._log_failure(first_error)
            with self._condition:
                self._unreported_error = self._unreported_error or first_error
                if self._batches.popleft() is self._open_batch:
                    self._open_batch = None
                batch.outcomes.is_complete = True
                self._condition.notify_all()

    def _look_up_topic(self, api_url: str, timeout: float) -> None:
        """No record is sent without the topic's ID, so no late copy can reach a later topic. A
        send time makes the producer's ID temporary, so that brokers can forget it early."""
        # The monotonic clock stands still while the machine is suspended.
        times = (time.monotonic(), time.time())
        age = max(now - then for now, then in zip(times, self._lookup_times))
        if self._topic_id is None or (self._has_own_sequences and age > _MAX_SEND_TIME_AGE):
            self._send_time = None
            response = self._post_lines(api_url, timeout, b"")
            self._topic_id = response.get("topicId", self._topic_id)
            self._send_time = response.get("sendTime") if self._has_own_sequences else None
            self._lookup_times = times

    def _post_lines(self, api_url: str, timeout: float, body: bytes) -> Any:
        query = {
            "producerId": self._producer_id,
            "topicId": self._topic_id,
            "sendTime": self._send_time,
            # A topic that refuses new producers may have forgotten this one.
            "established": "true" if self._send_time and self._is_established else None,
        }
        url = api_url + self._path
        return self._transport.send_request("POST", url, timeout, query=query, body=body)

    def _send_batch(self, lines: list[bytes], deadline: float, outcomes: _Outcomes) -> None:
        attempts = BatchAttempts(len(lines))
        previous_end_time = time.monotonic()

        def exclude_quota_delay(fields: Mapping[str, Any], max_silent_end_time: float) -> None:
            """Only the keepalives of a throttled request let it last longer than its timeout."""
            nonlocal previous_end_time
            start_time = previous_end_time if fields.get("throttled") else max_silent_end_time
            previous_end_time = time.monotonic()
            self._throttled_duration += max(0, previous_end_time - start_time)

        def post_batch(api_url: str, timeout: float) -> None:
            # All copies that can be stored must have the same send time, or none.
            if not (attempts.has_unknown_attempt or attempts.has_response):
                self._look_up_topic(api_url, timeout)
            max_silent_end_time = time.monotonic() + timeout
            try:
                response = self._post_lines(api_url, timeout, b"".join(lines))
            except RangelogError as error:
                response = error.fields
                if "failures" not in response:
                    exclude_quota_delay(response, max_silent_end_time)
                    attempts.has_unknown_attempt |= error.code not in _NOT_STORED_CODES
                    raise
            if response.get("throttled") and find_temporary_failure(response):
                # The lines have also waited for their keys, or the repeats would never end.
                exclude_quota_delay({}, max_silent_end_time - timeout + _BROKER_SEND_TIMEOUT)
            else:
                exclude_quota_delay(response, max_silent_end_time)
            # Each copy stores a prefix of each key's lines, so a repeat keeps their order.
            attempts.add_response(response)

        try:
            self._transport.run_with_failover(post_batch, deadline, self._read_timeout_clock)
        except RangelogError as error:
            attempts.has_unknown_attempt |= error.code == "UNEXPECTED_RESPONSE"
            attempts.add_final_error(error)
        except Exception as error:
            # Without this thread, every flush would wait forever.
            attempts.has_unknown_attempt = True
            attempts.add_final_error(RangelogError("INTERNAL", repr(error)))
        outcomes.duplicate_lines = frozenset(attempts.duplicate_lines)
        outcomes.errors_by_line = errors = attempts.create_errors()
        self._is_established |= len(errors) < len(lines)
        if self._has_own_sequences and any(e.code == "STALE_SEQUENCE" for e in errors.values()):
            # Keys that have lost their producer state accept only IDs that are newer.
            self._producer_id = _create_producer_id()
            self._lookup_times = (0.0, 0.0)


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
