"""The workers of a consumer group."""

import inspect
import math
import queue
import threading
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field, replace
from functools import partial
from typing import Any, Generic, Self, TypeVar

from rangelog._markers import MarkerFilter
from rangelog._process import describe_inheritance, get_process_key
from rangelog._transport import (
    BROKER_REFUSAL_CODES,
    FIRST_RESPONSE_TIMEOUT,
    LOGGER,
    Transport,
    format_duration,
    format_path,
)
from rangelog.checkpoints import Checkpoint, CheckpointChanges, CheckpointStore, GroupId
from rangelog.errors import DataLostError, RangelogError, UnavailableError
from rangelog.records import Record, RecordList

Transaction = TypeVar("Transaction")
DataLostHandler = Callable[[DataLostError], object]

# After an error with one of these codes, the session's broker no longer serves the worker.
_SESSION_END_CODES = {
    "NO_RESPONSE",
    "WORKER_BUSY",
    "WORKER_NOT_FOUND",
    *BROKER_REFUSAL_CODES,
}


class _Session:
    """One membership in a group, through one broker. A thread sends its heartbeats."""

    def __init__(self, transport: Transport, worker_url: str, session_timeout: float) -> None:
        self.has_ended = False
        # Its broker may still keep the keys, until the session timeout.
        self._may_be_alive = False
        # Unlike an Event, it takes no lock that a signal handler could wait for.
        self._end_signals: queue.SimpleQueue[None] = queue.SimpleQueue()
        # The batch ID of a DATA_LOST error that the application has seen.
        self.reported_loss_id: str | None = None
        self._transport = transport
        self._worker_url = worker_url
        self._session_timeout = session_timeout
        self._heartbeats = threading.Thread(
            target=self._send_heartbeats, name="rangelog-heartbeat", daemon=True
        )
        self._heartbeats.start()

    def send_request(
        self, operation: str, timeout: float = FIRST_RESPONSE_TIMEOUT, **arguments: Any
    ) -> Any:
        """Raises UnavailableError if the session has ended, or the broker is overloaded."""
        try:
            return self._transport.send_request(
                "POST", f"{self._worker_url}/{operation}", timeout, **arguments
            )
        except RangelogError as error:
            if error.code in _SESSION_END_CODES:
                self._may_be_alive = error.code == "NO_RESPONSE"
                self._end_session()
                # The failover would ascribe a refusal to its own URL, not to the session's.
                code = "WORKER_NOT_FOUND" if error.code in BROKER_REFUSAL_CODES else error.code
                raise UnavailableError(code, error.message) from error
            if error.code == "ARCHIVE_DAMAGED":
                # The session repeats this error even after a repair.
                self._may_be_alive = True
                self._end_session()
            raise

    def leave_group(self) -> None:
        self._end_session()
        self._heartbeats.join()
        try:
            self._transport.send_request("DELETE", self._worker_url, self._session_timeout)
        except RangelogError as error:
            LOGGER.info("The worker's keys move after its session timeout, because of %s", error)

    def start_leaving(self) -> None:
        """Frees the keys of an ended session, without waiting for a broker that may be down."""
        if self._may_be_alive:
            self._may_be_alive = False
            threading.Thread(target=self.leave_group, name="rangelog-leave", daemon=True).start()

    def _end_session(self) -> None:
        self.has_ended = True
        self._end_signals.put(None)

    def _send_heartbeats(self) -> None:
        while True:
            with suppress(queue.Empty):
                self._end_signals.get(timeout=self._session_timeout / 3)
            if self.has_ended:
                return
            try:
                self.send_request("heartbeat", self._session_timeout)
            except RangelogError as error:
                LOGGER.warning("A heartbeat failed: %s", error)


@dataclass(frozen=True)
class GroupBatch:
    """The result of a worker's poll. A later owner of a key has a higher `generation`."""

    records: Sequence[Record]
    generation: int
    _session: _Session = field(repr=False)
    _batch_id: str = field(repr=False)
    _checkpoint: Mapping[str, str] | None = field(repr=False)

    def _send_request(self, operation: str, record_count: int | None) -> Any:
        """Returns None if the batch is outdated, or its broker cannot confirm that it is not."""
        body = {"batchId": self._batch_id, "recordCount": record_count}
        try:
            return self._session.send_request(operation, body=body)
        except RangelogError as error:
            is_outdated = error.code in ("STALE_BATCH", "CLOSED")
            if not is_outdated and not isinstance(error, UnavailableError):
                raise
            LOGGER.warning("The %s request of a batch failed: %s", operation, error)
            return None


class _BaseWorker:
    """Joins the same group again, through any broker, whenever its session has ended.

    Only `close` is thread-safe. The worker works only in the process that created it.
    """

    def __init__(
        self,
        transport: Transport,
        group: GroupId,
        session_timeout: float,
        join_fields: Mapping[str, Any],
        on_data_lost: DataLostHandler | None,
    ) -> None:
        self._process_key = get_process_key()
        self._transport = transport
        self._group = group
        self._session_timeout = session_timeout
        self._join_fields = {**join_fields, "sessionTimeout": format_duration(session_timeout)}
        self._on_data_lost = on_data_lost
        self._is_closed = False
        self._group_id: str | None = None
        self._max_generation = 0
        self._generation_token: str | None = None
        self._session = transport.run_with_failover(self._join_group)

    def poll(self, timeout: float = 5.0, max_records: int | None = None) -> GroupBatch:
        """Returns the records after the last commit, or an empty batch after `timeout` seconds.

        After DataLostError, the next poll continues after the loss.
        """
        self._require_process()
        query = {"timeout": format_duration(timeout), "maxRecords": max_records}

        def join_and_poll(api_url: str, response_timeout: float) -> GroupBatch:
            if self._session.has_ended and not self._is_closed:
                self._session.start_leaving()
                self._session = self._join_group(api_url, response_timeout)
                if self._is_closed:
                    self._session.leave_group()
            if self._is_closed:
                raise RangelogError("CLOSED", "the worker is closed")
            return self._poll_session(timeout + FIRST_RESPONSE_TIMEOUT, query)

        return self._transport.run_with_failover(join_and_poll)

    @property
    def is_closed(self) -> bool:
        return self._is_closed

    def close(self) -> None:
        """Leaves the group, which frees the worker's keys at once. Commits nothing.

        In a forked child, it does nothing.
        """
        if not self._is_closed and self._process_key == get_process_key():
            self._is_closed = True
            self._session.leave_group()

    def __iter__(self) -> Iterator[GroupBatch]:
        """Yields the batches that have records, and waits through any outage of the cluster."""
        while not self._is_closed:
            try:
                batch = self.poll()
            except UnavailableError as error:
                LOGGER.warning("The worker polls again after %s", error)
                continue
            except DataLostError as error:
                if self._on_data_lost is None:
                    error.add_note("To continue after the loss, pass on_data_lost to join_group.")
                    raise
                _require_completion("on_data_lost", self._on_data_lost(error))
                continue
            except RangelogError:
                if self._is_closed:
                    return
                raise
            if batch.records and not self._is_closed:
                yield batch

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _require_process(self) -> None:
        if self._process_key != get_process_key():
            raise RangelogError("CLOSED", describe_inheritance("worker"))

    def _join_group(self, api_url: str, timeout: float) -> _Session:
        topic, name = self._group
        url = api_url + format_path("topics", topic, "groups", name, "workers")
        body: dict[str, Any] = dict(self._join_fields)
        if self._group_id is not None:
            body.update(groupId=self._group_id, generationToken=self._generation_token)
        response = self._transport.send_request("POST", url, timeout, body=body)
        self._group_id = response.get("groupId", self._group_id)
        self._record_generation(response)
        return _Session(self._transport, f"{url}/{response['workerId']}", self._session_timeout)

    def _record_generation(self, response: Mapping[str, Any]) -> None:
        if "generationToken" in response and int(response["generation"]) > self._max_generation:
            self._max_generation = int(response["generation"])
            self._generation_token = response["generationToken"]

    def _poll_session(self, timeout: float, query: Mapping[str, Any]) -> GroupBatch:
        session = self._session
        loss_id, session.reported_loss_id = session.reported_loss_id, None
        try:
            if loss_id is not None:
                session.send_request("commit", body={"batchId": loss_id})
            response = session.send_request("poll", timeout, query=query)
        except DataLostError as error:
            session.reported_loss_id = error.fields["batchId"]
            raise
        except RangelogError as error:
            if error.code == "STALE_BATCH":
                raise UnavailableError(error.code, error.message) from error
            raise
        self._record_generation(response)
        return GroupBatch(
            RecordList(response["records"]),
            int(response["generation"]),
            session,
            response["batchId"],
            response.get("checkpoint"),
        )


class Worker(_BaseWorker):
    """A worker whose cursor the cluster stores. It gets each record at least once."""

    def commit(self, batch: GroupBatch, *, record_count: int | None = None) -> bool:
        """Commits the latest batch, or its first `record_count` records.

        Returns False if the records may be delivered again, as after the worker was replaced.
        """
        self._require_process()
        return batch._send_request("commit", record_count) is not None


class TransactionalWorker(_BaseWorker, Generic[Transaction]):
    """A worker that commits its cursor with its output, so each record takes effect once."""

    def __init__(
        self,
        transport: Transport,
        group: GroupId,
        session_timeout: float,
        join_fields: Mapping[str, Any],
        on_data_lost: DataLostHandler | None,
        store: CheckpointStore[Transaction],
    ) -> None:
        self._store = store
        self._marker_filter = MarkerFilter()
        super().__init__(
            transport,
            group,
            session_timeout,
            {**join_fields, "checkpointStore": True},
            on_data_lost,
        )

    def commit(
        self,
        batch: GroupBatch,
        write_output: Callable[[Transaction, Sequence[Record]], object],
        *,
        record_count: int | None = None,
    ) -> bool:
        """Calls `write_output` with the latest batch, or its first `record_count` records, in the
        transaction that stores the cursor after them.

        Returns False, and writes nothing, if the batch is outdated. After that or an exception,
        continue with the next poll: it resumes at the cursor that the store holds.
        """
        self._require_process()
        checkpoint = batch._checkpoint
        if checkpoint is None:
            return True
        if record_count is not None:
            response = batch._send_request("checkpoint", record_count)
            if response is None:
                return False
            checkpoint = dict(response["checkpoint"])

        def write_as_owner(transaction: Transaction) -> bool:
            _require_completion(
                "write_output", write_output(transaction, batch.records[:record_count])
            )
            # Until a successor has claimed the keys, only this check fences a replaced worker.
            start_time = time.monotonic()
            is_owner = batch._send_request("checkpoint", None) is not None
            return is_owner and not self._has_stalled_since(start_time)

        expected = Checkpoint(int(checkpoint["generation"]), checkpoint["expectedCursor"])
        if self._store.commit_output(self._group, expected, checkpoint["cursor"], write_as_owner):
            # If this request fails, the next poll finds the cursor in the store.
            batch._send_request("commit", record_count)
            return True
        return False

    def _poll_session(self, timeout: float, query: Mapping[str, Any]) -> GroupBatch:
        while True:
            try:
                batch = super()._poll_session(timeout, query)
                break
            except RangelogError as error:
                if error.code != "CLAIM_REQUIRED":
                    raise
            self._store.update_checkpoints(self._group, self._compute_claim)
        if batch.records:
            return batch
        # Its cursor may have advanced, and the stored one would expire with retention.
        self.commit(batch, lambda transaction, records: None)
        return replace(batch, _checkpoint=None)

    def _has_stalled_since(self, start_time: float) -> bool:
        """The margin covers the round trips to the database."""
        stall_timeout: float = getattr(self._store, "stall_timeout", math.inf)
        return time.monotonic() - start_time >= 0.9 * stall_timeout

    def _compute_claim(self, store_id: int, checkpoints: list[Checkpoint]) -> CheckpointChanges:
        start_time = time.monotonic()
        send_claim = partial(self._send_claim, store_id)
        changes = self._marker_filter.compute_changes(checkpoints, send_claim)
        if self._has_stalled_since(start_time):
            raise UnavailableError("TIMEOUT", "a claim took longer than the store's stall_timeout")
        return changes

    def _send_claim(self, store_id: int, checkpoints: list[Checkpoint]) -> CheckpointChanges:
        rows = [{"generation": str(row.generation), "cursor": row.cursor} for row in checkpoints]
        body = {"storeId": str(store_id), "checkpoints": rows}
        response = self._session.send_request("claim", body=body)
        deleted, inserted = (
            [Checkpoint(int(row["generation"]), row["cursor"]) for row in response[name]]
            for name in ("delete", "insert")
        )
        return CheckpointChanges(deleted, inserted)


def _require_completion(callback_name: str, result: object) -> None:
    """The body of a coroutine or generator function has not run when its call returns."""
    if inspect.iscoroutine(result):
        result.close()
    if inspect.isawaitable(result) or inspect.isgenerator(result) or inspect.isasyncgen(result):
        raise TypeError(
            f"{callback_name} must finish its work before it returns,"
            f" but has returned a {type(result).__name__}"
        )
