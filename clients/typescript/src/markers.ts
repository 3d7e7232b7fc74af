import type { Checkpoint, CheckpointChanges } from "./checkpoints.js";

const MAX_MARKER_BYTES = 1 << 20;
const OVERHEAD_BYTES_PER_ROW = 50;

/**
 * Omits the reset markers, which are the rows with a negative generation, from a claim if they are
 * large. A claim needs only the marker of its own reset. Without it, the claim changes nothing, or
 * inserts that marker. Its changes are then discarded, and it is repeated with the marker.
 */
export class MarkerFilter {
  #requiredGenerations: string[] = [];

  async computeChanges(
    rows: Checkpoint[],
    sendClaim: (rows: Checkpoint[]) => Promise<CheckpointChanges>,
  ): Promise<CheckpointChanges> {
    const markers = rows.filter(({ generation }) => generation.startsWith("-"));
    const cursorBytes = markers.reduce((sum, { cursor }) => sum + cursor.length, 0);
    if (cursorBytes + markers.length * OVERHEAD_BYTES_PER_ROW <= MAX_MARKER_BYTES) {
      return await sendClaim(rows);
    }
    const omitted = new Set(markers.map(({ generation }) => generation));
    for (;;) {
      for (const generation of this.#requiredGenerations) {
        omitted.delete(generation);
      }
      const changes = await sendClaim(rows.filter(({ generation }) => !omitted.has(generation)));
      const conflicts = changes.insert.filter(({ generation }) => omitted.has(generation));
      if (conflicts.length === 0) {
        return changes;
      }
      this.#requiredGenerations = conflicts.map(({ generation }) => generation);
    }
  }
}
