"""Connection pools that a signal handler can use and close."""

import ssl
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import NamedTuple

import httpx


class _Pool(NamedTuple):
    client: httpx.Client
    tls_context: ssl.SSLContext


class ConnectionPools:
    """The pools of one process. Thread-safe.

    A signal handler can interrupt the main thread while it holds a lock of its pool. Other threads
    and the handler therefore use a second pool. A new TLS context replaces both pools, and their
    running requests continue.
    """

    def __init__(
        self,
        create_pool: Callable[[ssl.SSLContext], httpx.Client],
        get_tls_context: Callable[[], ssl.SSLContext],
    ) -> None:
        self.is_closed = False
        self._create_client = create_pool
        self._get_tls_context = get_tls_context
        self._main_pool = self._create_pool(get_tls_context())
        self._shared_pool = self._create_pool(get_tls_context())
        self._main_pool_lock = threading.Lock()
        # One entry per running request. A list needs no lock, which a handler could interrupt.
        self._borrowed_pools: list[_Pool] = []

    @contextmanager
    def borrow_pool(self) -> Iterator[httpx.Client]:
        tls_context = self._get_tls_context()
        if threading.current_thread() is not threading.main_thread() or (
            self._main_pool_lock.locked()
        ):
            pool = self._acquire_shared_pool(tls_context)
            try:
                yield pool.client
            finally:
                self._release_shared_pool(pool)
            return
        try:
            with self._main_pool_lock:
                if self._main_pool.tls_context is not tls_context:
                    previous, self._main_pool = self._main_pool, self._create_pool(tls_context)
                    previous.client.close()
                yield self._main_pool.client
        finally:
            if self.is_closed:
                self._close_idle_main_pool()

    def close(self) -> None:
        """A running request of the main thread closes its pool when it ends."""
        if not self.is_closed:
            self.is_closed = True
            for pool in {self._shared_pool, *self._borrowed_pools}:
                pool.client.close()
            self._close_idle_main_pool()

    def _create_pool(self, tls_context: ssl.SSLContext) -> _Pool:
        return _Pool(self._create_client(tls_context), tls_context)

    def _acquire_shared_pool(self, tls_context: ssl.SSLContext) -> _Pool:
        while True:
            pool = self._shared_pool
            self._borrowed_pools.append(pool)
            # A pool that is still the current one after the append is not closed as replaced.
            if pool is self._shared_pool:
                if pool.tls_context is tls_context:
                    return pool
                self._shared_pool = self._create_pool(tls_context)
            self._release_shared_pool(pool)
            tls_context = self._get_tls_context()

    def _release_shared_pool(self, pool: _Pool) -> None:
        self._borrowed_pools.remove(pool)
        if pool is not self._shared_pool and pool not in self._borrowed_pools:
            pool.client.close()

    def _close_idle_main_pool(self) -> None:
        if self._main_pool_lock.acquire(blocking=False):
            try:
                self._main_pool.client.close()
            finally:
                self._main_pool_lock.release()
