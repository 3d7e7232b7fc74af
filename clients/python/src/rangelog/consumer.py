"""Reads a topic from a cursor that the application keeps."""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

from rangelog._transport import Transport, format_duration, format_path
from rangelog.records import Record, RecordList

_MAX_BATCH_BYTES = 2 << 20


@dataclass(frozen=True)
class Batch:
    """A consumer that starts at `cursor` returns exactly the records after `records`."""

    records: Sequence[Record]
    cursor: str


class Consumer:
    """Returns the records of each key in order. Not thread-safe."""

    def __init__(
        self, transport: Transport, topic: str, cursor: str, selection: Mapping[str, Any]
    ) -> None:
        self.cursor = cursor
        self.is_at_end = False
        self._transport = transport
        self._path = format_path("topics", topic, "records")
        self._selection = selection

    def poll(self, timeout: float = 5.0, max_records: int | None = None) -> Batch:
        """Returns as soon as there are records, or an empty batch after `timeout` seconds."""
        query = {
            **self._selection,
            "cursor": self.cursor,
            "timeout": format_duration(timeout),
            "maxRecords": max_records,
            "maxBytes": _MAX_BATCH_BYTES,
        }
        response = self._transport.send_to_any_broker(
            "GET", self._path, query=query, poll_timeout=timeout
        )
        batch = Batch(RecordList(response["records"]), response["cursor"])
        self.cursor, self.is_at_end = batch.cursor, response["atEnd"]
        return batch

    def __iter__(self) -> Iterator[Batch]:
        """Yields empty batches too, because their cursors may have advanced."""
        while not self.is_at_end:
            yield self.poll()
