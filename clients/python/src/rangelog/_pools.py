"""Connection pools that a signal handler can use and close."""

import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager

import httpx


class ConnectionPools:
    """The pools of one process. Thread-safe.

    A signal handler can interrupt the main thread while it holds a lock of its pool. Other threads
    and the handler therefore use a second pool.
    """

    def __init__(self, create_pool: Callable[[], httpx.Client]) -> None:
        self.is_closed = False
        self._main_pool = create_pool()
        self._shared_pool = create_pool()
        self._main_pool_lock = threading.Lock()

    @contextmanager
    def borrow_pool(self) -> Iterator[httpx.Client]:
        if threading.current_thread() is not threading.main_thread() or (
            self._main_pool_lock.locked()
        ):
            yield self._shared_pool
            return
        try:
            with self._main_pool_lock:
                yield self._main_pool
        finally:
            if self.is_closed:
                self._close_idle_main_pool()

    def close(self) -> None:
        """A running request of the main thread closes its pool when it ends."""
        if not self.is_closed:
            self.is_closed = True
            self._shared_pool.close()
            self._close_idle_main_pool()

    def _close_idle_main_pool(self) -> None:
        if self._main_pool_lock.acquire(blocking=False):
            try:
                self._main_pool.close()
            finally:
                self._main_pool_lock.release()
