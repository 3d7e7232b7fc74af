import { type PostgresConnection, type PostgresPool, runInTransaction } from "./transactions.js";

const CHECKS_PER_STALL_TIMEOUT = 4;

// Only the store's transactions write its tables, so their locks identify its sessions.
const SELECT_BLOCKERS = `
  SELECT pid FROM pg_locks
  WHERE mode = 'RowExclusiveLock' AND pid = ANY (pg_blocking_pids($1))
    AND relation IN (to_regclass('rangelog_groups'), to_regclass('rangelog_checkpoints'))`;
const COPY_STATE = "concat_ws(' ', pid, state_change, bytes_processed)";
const SELECT_COPY_STATES = `
  SELECT ${COPY_STATE} AS state FROM pg_stat_activity JOIN pg_stat_progress_copy USING (pid)`;

// The column state_change is the start of a statement, so a COPY must also have stood still.
const TERMINATE_SESSIONS = `
  SELECT pg_terminate_backend(pid)
  FROM pg_stat_activity AS activity LEFT JOIN pg_stat_progress_copy USING (pid)
  WHERE activity.datname = current_database() AND usename = session_user AND pid = ANY ($1)
    AND wait_event_type = 'Client'
    AND state_change < clock_timestamp() - $2 * INTERVAL '1 millisecond'
    AND (bytes_processed IS NULL OR ${COPY_STATE} = ANY ($3))`;

/**
 * Ends the PostgreSQL sessions of stalled workers, by the rule of the Java store. The idle timeout
 * misses a session whose client stops within a pipeline, a COPY or a result, because PostgreSQL
 * counts it as active.
 */
export class StalledSessionTerminator {
  #startMillisByCopyState = new Map<string, number>();

  constructor(
    private readonly pool: PostgresPool<PostgresConnection>,
    private readonly stallTimeoutMillis: number,
  ) {}

  /** Terminates the stalled transactions for which a session waits, until the result is called. */
  watchSession(processId: number): () => void {
    let isChecking = false;
    const timer = setInterval(async () => {
      if (!isChecking) {
        isChecking = true;
        // After a failure, the watched transaction reports its lock timeout.
        await this.#checkSession(processId).catch(() => {});
        isChecking = false;
      }
    }, this.stallTimeoutMillis / CHECKS_PER_STALL_TIMEOUT);
    return () => clearInterval(timer);
  }

  async #checkSession(processId: number): Promise<void> {
    await runInTransaction(this.pool, async (connection) => {
      const blockers = await connection.query(SELECT_BLOCKERS, [processId]);
      if (blockers.rows.length > 0) {
        // A default role may own the tables, but only the login role may see and end its sessions.
        await connection.query("SET LOCAL ROLE NONE");
        const { rows } = await connection.query(SELECT_COPY_STATES);
        await connection.query(TERMINATE_SESSIONS, [
          (blockers.rows as { pid: number }[]).map(({ pid }) => pid),
          this.stallTimeoutMillis,
          this.#findStalledCopies((rows as { state: string }[]).map(({ state }) => state)),
        ]);
      }
      return true;
    });
  }

  #findStalledCopies(states: string[]): string[] {
    const nowMillis = performance.now();
    const getStartMillis = (state: string) => this.#startMillisByCopyState.get(state) ?? nowMillis;
    this.#startMillisByCopyState = new Map(states.map((state) => [state, getStartMillis(state)]));
    return states.filter((state) => nowMillis - getStartMillis(state) >= this.stallTimeoutMillis);
  }
}
