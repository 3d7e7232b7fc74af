"""The interface of a database that holds a group's cursor beside the application's output."""

from collections.abc import Callable
from typing import NamedTuple, Protocol, TypeVar

Transaction_co = TypeVar("Transaction_co", covariant=True)


class GroupId(NamedTuple):
    topic: str
    name: str


class Checkpoint(NamedTuple):
    """One row of a group. `generation` is its key, and `cursor` also defines its record keys."""

    generation: int
    cursor: str


class CheckpointChanges(NamedTuple):
    deleted: list[Checkpoint]
    inserted: list[Checkpoint]


class CheckpointStore(Protocol[Transaction_co]):
    """A table of checkpoints. The broker decides what its rows hold.

    If the database ends a transaction that is idle for some seconds, the optional attribute
    `stall_timeout` tells the worker not to continue one after a slower response of its broker.
    """

    def update_checkpoints(
        self, group: GroupId, compute_changes: Callable[[int, list[Checkpoint]], CheckpointChanges]
    ) -> None:
        """In one transaction, which excludes all other updates of `group`, applies the result of
        `compute_changes(store_id, checkpoints)`. If a row to delete has changed since it was read,
        applies nothing; the worker then calls again."""

    def commit_output(
        self,
        group: GroupId,
        expected: Checkpoint,
        cursor: str,
        write_output: Callable[[Transaction_co], bool],
    ) -> bool:
        """In one transaction, sets the cursor of the row `expected`, and calls `write_output`.
        Rolls back and returns False if that row does not exist, or the call returns False."""
