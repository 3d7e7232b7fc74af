export interface GroupId {
  readonly topic: string;
  readonly name: string;
}

/** One row of a group. `cursor` also defines its record keys. */
export interface Checkpoint {
  /** The key of the row: a 64-bit integer in decimal. */
  readonly generation: string;
  readonly cursor: string;
}

export interface CheckpointChanges {
  readonly delete: readonly Checkpoint[];
  readonly insert: readonly Checkpoint[];
}

/** A table of checkpoints beside the application's output. The broker decides what its rows hold. */
export interface CheckpointStore<Transaction> {
  /** For how long a transaction may be idle. The worker gives one up after a slower broker. */
  readonly stallTimeoutMillis?: number;

  /**
   * In one transaction, which excludes all other updates of `group`, applies the result of
   * `computeChanges`. If a row to delete has changed since it was read, applies nothing; the worker
   * then calls again.
   */
  updateCheckpoints(
    group: GroupId,
    computeChanges: (storeId: string, checkpoints: Checkpoint[]) => Promise<CheckpointChanges>,
  ): Promise<void>;

  /**
   * In one transaction, sets the cursor of the row `expected`, and calls `writeOutput`. Rolls back
   * and returns false if that row does not exist, or the call returns false.
   */
  commitOutput(
    group: GroupId,
    expected: Checkpoint,
    cursor: string,
    writeOutput: (transaction: Transaction) => Promise<boolean>,
  ): Promise<boolean>;
}
