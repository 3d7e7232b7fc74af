"""Keeps a claim within the limit of a request, although each reset adds a row to the store."""

from collections.abc import Callable

from rangelog.checkpoints import Checkpoint, CheckpointChanges

_MAX_MARKER_BYTES = 1 << 20
_OVERHEAD_BYTES_PER_ROW = 50


class MarkerFilter:
    """Omits the reset markers, which are the rows with a negative generation, if they are large.

    A claim needs only the marker of its own reset. Without it, the claim changes nothing, or
    inserts that marker. Its changes are then discarded, and it is repeated with the marker.
    """

    def __init__(self) -> None:
        self._required_generations: set[int] = set()

    def compute_changes(
        self, rows: list[Checkpoint], send_claim: Callable[[list[Checkpoint]], CheckpointChanges]
    ) -> CheckpointChanges:
        markers = [row for row in rows if row.generation < 0]
        if sum(len(row.cursor) + _OVERHEAD_BYTES_PER_ROW for row in markers) <= _MAX_MARKER_BYTES:
            return send_claim(rows)
        omitted = {row.generation for row in markers}
        while True:
            omitted -= self._required_generations
            changes = send_claim([row for row in rows if row.generation not in omitted])
            conflicts = omitted.intersection(row.generation for row in changes.inserted)
            if not conflicts:
                return changes
            self._required_generations = conflicts
