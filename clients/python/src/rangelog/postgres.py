"""A checkpoint store in PostgreSQL. It needs the extra `rangelog[postgres]`."""

import secrets
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from typing import Any, Self

import psycopg

from rangelog._process import ProcessLocal
from rangelog._stalls import StalledSessionTerminator
from rangelog._transport import LOGGER, format_duration
from rangelog.checkpoints import Checkpoint, CheckpointChanges, GroupId

Connection = psycopg.Connection[tuple[Any, ...]]

# The tables are those of the Java client's JdbcCheckpointStore, so both can share a group.
_CREATE_TABLES = """
    CREATE TABLE IF NOT EXISTS rangelog_groups (
      topic VARCHAR(255) NOT NULL,
      group_name VARCHAR(255) NOT NULL,
      claim_count BIGINT NOT NULL,
      PRIMARY KEY (topic, group_name));
    CREATE TABLE IF NOT EXISTS rangelog_checkpoints (
      topic VARCHAR(255) NOT NULL,
      group_name VARCHAR(255) NOT NULL,
      generation BIGINT NOT NULL,
      cursor_text TEXT NOT NULL,
      PRIMARY KEY (topic, group_name, generation))"""
_STORE_ID_KEY = GroupId(".", "store-id")
_WHERE_GROUP = " WHERE topic = %s AND group_name = %s"
_WHERE_CHECKPOINT = _WHERE_GROUP + " AND generation = %s AND cursor_text = %s"
_INSERT_STORE_ID = "INSERT INTO rangelog_groups VALUES (%s, %s, %s) ON CONFLICT DO NOTHING"
_SELECT_STORE_ID = "SELECT claim_count FROM rangelog_groups" + _WHERE_GROUP
_LOCK_GROUP = """
    INSERT INTO rangelog_groups AS stored VALUES (%s, %s, 1)
    ON CONFLICT (topic, group_name) DO UPDATE SET claim_count = stored.claim_count + 1"""
_SELECT_CHECKPOINTS = "SELECT generation, cursor_text FROM rangelog_checkpoints" + _WHERE_GROUP
_SELECT_CHECKPOINT = "SELECT 1 FROM rangelog_checkpoints" + _WHERE_CHECKPOINT
_INSERT_CHECKPOINT = "INSERT INTO rangelog_checkpoints VALUES (%s, %s, %s, %s)"
_UPDATE_CHECKPOINT = "UPDATE rangelog_checkpoints SET cursor_text = %s" + _WHERE_CHECKPOINT
_DELETE_CHECKPOINT = "DELETE FROM rangelog_checkpoints" + _WHERE_CHECKPOINT
_SET_TIMEOUTS = """
    SELECT set_config('idle_in_transaction_session_timeout', %(timeout)s, true),
      set_config('lock_timeout', %(timeout)s, true), pg_backend_pid()"""


@dataclass
class _ConnectionState:
    connection: Connection | None = None
    lock: Any = field(default_factory=threading.RLock)
    is_in_transaction: bool = False
    has_deferred_close: bool = False


class PostgresStore:
    """A CheckpointStore with one connection, which it opens again after a failure. Thread-safe,
    but its transactions run one at a time, so give each worker its own store. After a fork,
    the child opens a connection of its own.

    PostgreSQL rolls a transaction back once it has waited for its worker, or for a lock, for
    `stall_timeout` seconds. A slow transaction opens a second connection, which ends the stalled
    workers that block it.
    """

    def __init__(self, conninfo: str, *, stall_timeout: float = 3.0) -> None:
        if stall_timeout < 0.001:
            raise ValueError(f"stall_timeout must be at least 0.001, but is {stall_timeout}")
        self._conninfo = conninfo
        self.stall_timeout = stall_timeout
        self._terminator = StalledSessionTerminator(conninfo, stall_timeout)
        self._state = ProcessLocal(_ConnectionState)

    def create_tables(self) -> None:
        """Creates the store's two tables unless they exist. Workers may call this concurrently."""
        with self._open_transaction() as connection:
            connection.execute("SELECT pg_advisory_xact_lock(hashtext('rangelog_groups'))")
            # CREATE TABLE IF NOT EXISTS needs the CREATE privilege even if the table exists.
            if connection.execute("SELECT to_regclass('rangelog_groups')").fetchone() == (None,):
                connection.execute(_CREATE_TABLES)
            _read_or_insert_store_id(connection)

    def update_checkpoints(
        self, group: GroupId, compute_changes: Callable[[int, list[Checkpoint]], CheckpointChanges]
    ) -> None:
        try:
            with self._open_transaction() as connection:
                store_id = _read_or_insert_store_id(connection)
                connection.execute(_LOCK_GROUP, group)
                rows = connection.execute(_SELECT_CHECKPOINTS, group)
                changes = compute_changes(store_id, list(map(Checkpoint._make, rows)))
                for checkpoint in changes.deleted:
                    if connection.execute(_DELETE_CHECKPOINT, group + checkpoint).rowcount == 0:
                        raise psycopg.Rollback()
                for checkpoint in changes.inserted:
                    connection.execute(_INSERT_CHECKPOINT, group + checkpoint)
        except (psycopg.errors.LockNotAvailable, psycopg.errors.DeadlockDetected) as error:
            LOGGER.warning("A claim in %s is repeated after a conflict: %s", group, error)

    def commit_output(
        self,
        group: GroupId,
        expected: Checkpoint,
        cursor: str,
        write_output: Callable[[Connection], bool],
    ) -> bool:
        is_committed = False
        with self._open_transaction() as connection:
            # The row stays locked, so a claim waits for the outcome of this transaction.
            update = connection.execute(_UPDATE_CHECKPOINT, (cursor, *group, *expected))
            is_committed = update.rowcount == 1 and write_output(connection)
            if not is_committed:
                raise psycopg.Rollback()
            # After a failed statement, PostgreSQL turns a commit into a silent rollback.
            parameters = (*group, expected.generation, cursor)
            if connection.execute(_SELECT_CHECKPOINT, parameters).fetchone() is None:
                raise psycopg.ProgrammingError("write_output rolled back the transaction")
        return is_committed

    def close(self) -> None:
        """In a signal handler, it lets the interrupted transaction finish first."""
        state = self._state.get_value()
        with state.lock:
            state.has_deferred_close = state.is_in_transaction
            if state.connection is not None and not state.is_in_transaction:
                state.connection.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    @contextmanager
    def _lock_state(self) -> Iterator[_ConnectionState]:
        state = self._state.get_value()
        with state.lock:
            if state.is_in_transaction:
                raise psycopg.ProgrammingError("this thread is within a transaction of the store")
            try:
                state.is_in_transaction = True
                yield state
            finally:
                state.is_in_transaction = False
                if state.has_deferred_close:
                    self.close()

    @contextmanager
    def _open_transaction(self) -> Iterator[Connection]:
        with self._lock_state() as state:
            if state.connection is None or state.connection.closed:
                state.connection = psycopg.connect(self._conninfo)
                state.connection.isolation_level = psycopg.IsolationLevel.READ_COMMITTED
            # Rollback escapes the transaction if PostgreSQL has already ended the session.
            with suppress(psycopg.Rollback), state.connection.transaction():
                timeout = format_duration(self.stall_timeout)
                ((_, _, process_id),) = state.connection.execute(
                    _SET_TIMEOUTS, {"timeout": timeout}
                )
                with self._terminator.watch_session(process_id):
                    yield state.connection


def _read_or_insert_store_id(connection: Connection) -> int:
    connection.execute(_INSERT_STORE_ID, (*_STORE_ID_KEY, 1 + secrets.randbits(62)))
    ((store_id,),) = connection.execute(_SELECT_STORE_ID, _STORE_ID_KEY)
    return int(store_id)
