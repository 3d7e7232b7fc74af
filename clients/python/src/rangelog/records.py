"""Records, and the positions at which a read starts."""

from collections.abc import Callable, Iterable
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


def create_records(rows: Iterable[Any]) -> list[Record]:
    # Record._make would run Python code for each row.
    create_tuple: Callable[..., Record] = tuple.__new__
    return list(map(create_tuple, repeat(Record), rows))


def format_start(start: Start) -> str:
    return start.isoformat() if isinstance(start, datetime) else start
