"""Records, and the positions at which a read starts."""

from collections.abc import Callable, Iterator, Sequence
from datetime import datetime
from itertools import repeat
from typing import Any, Literal, NamedTuple

Start = Literal["earliest", "latest"] | datetime


class Record(NamedTuple):
    """A stored record. `headers` is None if another client wrote undecodable header bytes."""

    key: bytes
    value: bytes
    headers: tuple[tuple[str, bytes], ...] | None
    append_time_ns: int


class RecordList(Sequence[Record]):
    """Creates each Record at its access. Thousands of live ones would keep the garbage collector
    busy, which ignores the decoded rows."""

    def __init__(self, rows: Sequence[Any]) -> None:
        self._rows = rows

    def __len__(self) -> int:
        return len(self._rows)

    def __getitem__(self, index: Any) -> Any:
        selection = self._rows[index]
        return RecordList(selection) if isinstance(index, slice) else Record._make(selection)

    def __iter__(self) -> Iterator[Record]:
        # Record._make would run Python code for each row.
        create_tuple: Callable[..., Record] = tuple.__new__
        return map(create_tuple, repeat(Record), self._rows)

    def __repr__(self) -> str:
        return repr(list(self))


def format_start(start: Start) -> str:
    return start.isoformat() if isinstance(start, datetime) else start
