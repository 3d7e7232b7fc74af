"""The entry point of the package."""

import os
import socket
import threading
from base64 import b64encode
from collections.abc import Sequence
from contextlib import ExitStack, suppress
from typing import Any, Self, TypeAlias, overload

from rangelog._process import ProcessLocal
from rangelog._transport import Transport, format_duration, format_path
from rangelog.checkpoints import CheckpointStore, GroupId
from rangelog.consumer import Consumer
from rangelog.errors import CursorError, DataLostError, RangelogError
from rangelog.producer import Producer
from rangelog.records import Record, Start, format_start
from rangelog.worker import DataLostHandler, Transaction, TransactionalWorker, Worker

# A broker waits this long for the records before an end, whatever the timeout of the poll is.
_END_POLL_TIMEOUT = 5.0

_Resource: TypeAlias = Producer | Worker | TransactionalWorker[Any]


class Client:
    """The connections that producers, consumers and workers share. Thread-safe.

    Args:
        urls: The HTTP URLs of some brokers, as a list or separated by commas or whitespace.
        token: The bearer token. It requires HTTPS.
        ca_file: The trusted certificates in PEM format; by default, those of the system.
        retry_timeout: For how many seconds a request is repeated through other brokers.
        compression: Accepts gzip, which makes JSON events several times smaller. Turn it off on
            a fast network, where that halves a broker's CPU time per record.
        cluster_id: The only cluster that the client uses; by default, the first that answers.
    """

    def __init__(
        self,
        urls: str | Sequence[str],
        *,
        token: str | None = None,
        ca_file: str | os.PathLike[str] | None = None,
        retry_timeout: float = 60.0,
        compression: bool = True,
        cluster_id: str | None = None,
    ) -> None:
        url_list = urls.replace(",", " ").split() if isinstance(urls, str) else urls
        self._transport = Transport(
            url_list, token, ca_file, retry_timeout, compression, cluster_id
        )
        self._resources: list[_Resource] = []
        self._lock = ProcessLocal(threading.RLock)

    def create_producer(self, topic: str, *, producer_id: str | None = None) -> Producer:
        """With `producer_id`, each send takes a sequence, and is safe to repeat after a restart."""
        producer = Producer(self._transport, topic, producer_id)
        self._add_resource(producer)
        return producer

    def create_consumer(
        self,
        topic: str,
        *,
        start: Start = "earliest",
        cursor: str | None = None,
        stop_at_end: bool = False,
        key: bytes | None = None,
        filters: Sequence[str] = (),
    ) -> Consumer:
        """Reads after `cursor` or, without one, from `start`.

        Args:
            stop_at_end: Ends after the records that were acknowledged before this call.
            key: Selects the records of one key. The consumer's cursors then cover only that key.
            filters: Header conditions such as "country=de,fr", which must all match.
        """
        key_text = None if key is None else b64encode(key).decode()
        if cursor is None and start == "latest":
            start_cursor = self._resolve_end(topic, None, key_text)
        else:
            start_cursor = self.resolve_cursor(topic, start) if cursor is None else cursor
        selection = {
            "end": self._resolve_end(topic, cursor, key_text) if stop_at_end else None,
            "keyBase64": key_text,
            "filter": _list_filters(filters),
        }
        return Consumer(self._transport, topic, start_cursor, selection)

    @overload
    def join_group(
        self,
        topic: str,
        group: str,
        *,
        start: Start = ...,
        filters: Sequence[str] = ...,
        name: str | None = ...,
        session_timeout: float = ...,
        processing_timeout: float = ...,
        on_data_lost: DataLostHandler | None = ...,
    ) -> Worker:
        ...

    @overload
    def join_group(
        self,
        topic: str,
        group: str,
        *,
        store: CheckpointStore[Transaction],
        start: Start = ...,
        filters: Sequence[str] = ...,
        name: str | None = ...,
        session_timeout: float = ...,
        processing_timeout: float = ...,
        on_data_lost: DataLostHandler | None = ...,
    ) -> TransactionalWorker[Transaction]:
        ...

    def join_group(
        self,
        topic: str,
        group: str,
        *,
        store: CheckpointStore[Transaction] | None = None,
        start: Start = "earliest",
        filters: Sequence[str] = (),
        name: str | None = None,
        session_timeout: float = 3.0,
        processing_timeout: float = 60.0,
        on_data_lost: DataLostHandler | None = None,
    ) -> Worker | TransactionalWorker[Transaction]:
        """Adds a worker to `group`, and creates the group at `start` if it does not exist.

        Args:
            store: Holds the group's cursor. All workers must use the same database, or none.
            filters: As for a consumer. All workers must have the same.
            name: Shown to operators; by default, PID@HOST. A restarted worker with the same name
                gets its keys back.
            session_timeout: After how many seconds without a heartbeat the worker's keys move.
            processing_timeout: The longest time between a poll and the next poll or commit.
            on_data_lost: Receives each DataLostError of the worker's iteration, which then
                continues after the loss. Without it, the iteration raises the error.
        """
        join_fields = {
            "name": name or f"{os.getpid()}@{socket.gethostname()}",
            "from": format_start(start),
            "filter": _list_filters(filters),
            "processingTimeout": format_duration(processing_timeout),
        }
        arguments = (
            self._transport,
            GroupId(topic, group),
            session_timeout,
            join_fields,
            on_data_lost,
        )
        worker: Worker | TransactionalWorker[Transaction]
        worker = Worker(*arguments) if store is None else TransactionalWorker(*arguments, store)
        self._add_resource(worker)
        return worker

    def get_latest(self, topic: str, key: bytes | str) -> Record | None:
        """Returns the latest retained record of `key`, or None.

        It is at least as new as any record of that key that was acknowledged before the call.
        """
        query = {"keyBase64": b64encode(key.encode() if isinstance(key, str) else key).decode()}
        path = format_path("topics", topic, "latest")
        try:
            response = self._transport.send_to_any_broker("GET", path, query=query)
        except RangelogError as error:
            if error.code == "KEY_NOT_FOUND":
                return None
            raise
        return Record._make(response["records"][0])

    def resolve_cursor(self, topic: str, start: Start) -> str:
        """Returns the cursor that `start` means now."""
        path, query = format_path("topics", topic, "cursor"), {"from": format_start(start)}
        return str(self._transport.send_to_any_broker("GET", path, query=query)["cursor"])

    def split_cursor(self, cursor: str, slice_count: int) -> list[str]:
        """Returns cursors for disjoint slices that together cover the keys of `cursor`."""
        body = {"cursor": cursor, "count": slice_count}
        response = self._transport.send_to_any_broker("POST", "/cursors/split", body=body)
        return list(response["cursors"])

    def merge_cursors(self, cursors: Sequence[str]) -> str:
        """Returns a cursor over the keys of all `cursors`, at the latest position of each key."""
        body = {"cursors": list(cursors)}
        response = self._transport.send_to_any_broker("POST", "/cursors/merge", body=body)
        return str(response["cursor"])

    def close(self) -> None:
        """Closes the client's producers, which flushes them, its workers and its connections."""
        with ExitStack() as stack:
            stack.callback(self._transport.close)
            for resource in self._resources:
                stack.callback(resource.close)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _resolve_end(self, topic: str, cursor: str | None, key_text: str | None) -> str:
        """Returns the present end of a key, or of a cursor's keys. No other key must be available.

        Only a poll can select keys. The consumer's own poll reports what is wrong with `cursor`.
        """
        if key_text is not None or cursor is not None:
            start = {"cursor": cursor} if key_text is None else {"from": "latest"}
            query = {**start, "keyBase64": key_text, "untilEnd": "true", "maxRecords": 1}
            path = format_path("topics", topic, "records")
            with suppress(CursorError, DataLostError):
                response = self._transport.send_to_any_broker(
                    "GET", path, query={**query, "timeout": "0s"}, poll_timeout=_END_POLL_TIMEOUT
                )
                if "end" in response:
                    return str(response["end"])
        return self.resolve_cursor(topic, "latest")

    def _add_resource(self, resource: _Resource) -> None:
        with self._lock.get_value():
            self._resources = [*(kept for kept in self._resources if not kept.is_closed), resource]


def _list_filters(filters: Sequence[str]) -> list[str]:
    return [filters] if isinstance(filters, str) else list(filters)
