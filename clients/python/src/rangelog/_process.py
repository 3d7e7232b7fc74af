"""Tells a process from the copies that `fork` makes of it."""

import os
from collections.abc import Callable
from typing import Generic, TypeVar

T = TypeVar("T")
ProcessKey = tuple[int, int]

_fork_count = 0


def _count_fork() -> None:
    global _fork_count
    _fork_count += 1


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_count_fork)


def get_process_key() -> ProcessKey:
    """A descendant can reuse a process ID, and a fork from C code runs no hook."""
    return os.getpid(), _fork_count


class ProcessLocal(Generic[T]):
    """A value that each process creates at its first use. Thread-safe.

    An ancestor's value stays referenced, so that no finalizer ends its connections.
    """

    def __init__(self, create_value: Callable[[], T]) -> None:
        self._create_value = create_value
        self._values_by_process: dict[ProcessKey, T] = {}

    def get_value(self) -> T:
        key = get_process_key()
        if key not in self._values_by_process:
            self._values_by_process.setdefault(key, self._create_value())
        return self._values_by_process[key]


def describe_inheritance(subject: str) -> str:
    return f"the {subject} belongs to the process that created it; create one after the fork"
