"""Ends the PostgreSQL sessions of stalled workers, by the rule of the Java store.

The idle timeout misses a session whose client stops within a pipeline, a COPY or a result, because
PostgreSQL counts it as active.
"""

import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import psycopg

from rangelog._transport import LOGGER

_CHECKS_PER_STALL_TIMEOUT = 4

# Only the store's transactions write its tables, so their locks identify its sessions.
_SELECT_BLOCKERS = """
    SELECT pid FROM pg_locks
    WHERE mode = 'RowExclusiveLock' AND pid = ANY (pg_blocking_pids(%s))
      AND relation IN (to_regclass('rangelog_groups'), to_regclass('rangelog_checkpoints'))"""
_COPY_STATE = "concat_ws(' ', pid, state_change, bytes_processed)"
_SELECT_COPY_STATES = f"""
    SELECT {_COPY_STATE} FROM pg_stat_activity JOIN pg_stat_progress_copy USING (pid)"""

# The column state_change is the start of a statement, so a COPY must also have stood still.
_TERMINATE_SESSIONS = f"""
    SELECT pg_terminate_backend(pid)
    FROM pg_stat_activity AS activity LEFT JOIN pg_stat_progress_copy USING (pid)
    WHERE activity.datname = current_database() AND usename = session_user AND pid = ANY (%s)
      AND wait_event_type = 'Client'
      AND state_change < clock_timestamp() - %s * INTERVAL '1 second'
      AND (bytes_processed IS NULL OR {_COPY_STATE} = ANY (%s::text[]))"""


class StalledSessionTerminator:
    """Watches one transaction at a time, from a second connection."""

    def __init__(self, conninfo: str, stall_timeout: float) -> None:
        self._conninfo = conninfo
        self._stall_timeout = stall_timeout
        self._start_times_by_copy_state: dict[str, float] = {}

    @contextmanager
    def watch_session(self, process_id: int) -> Iterator[None]:
        """Terminates the stalled transactions for which that session waits during the block."""
        block_end = threading.Event()
        arguments = (process_id, block_end)
        threading.Thread(target=self._run_checks, args=arguments, daemon=True).start()
        try:
            yield
        finally:
            block_end.set()

    def _run_checks(self, process_id: int, block_end: threading.Event) -> None:
        interval = self._stall_timeout / _CHECKS_PER_STALL_TIMEOUT
        if block_end.wait(interval):
            return
        try:
            with psycopg.connect(self._conninfo, autocommit=True) as connection:
                while not block_end.is_set():
                    with connection.transaction():
                        self._terminate_blockers(connection, process_id)
                    block_end.wait(interval)
        except psycopg.Error as error:
            LOGGER.warning("The store could not check for stalled transactions: %s", error)

    def _terminate_blockers(self, connection: psycopg.Connection[Any], process_id: int) -> None:
        blocker_ids = [pid for pid, in connection.execute(_SELECT_BLOCKERS, [process_id])]
        if not blocker_ids:
            return
        # A default role may own the tables, but only the login role may see and end its sessions.
        connection.execute("SET LOCAL ROLE NONE")
        now = time.monotonic()
        start_times = {
            state: self._start_times_by_copy_state.get(state, now)
            for state, in connection.execute(_SELECT_COPY_STATES)
        }
        self._start_times_by_copy_state = start_times
        stalled_states = [
            state for state, start in start_times.items() if now - start >= self._stall_timeout
        ]
        connection.execute(_TERMINATE_SESSIONS, (blocker_ids, self._stall_timeout, stalled_states))
