import { randomBytes } from "node:crypto";
import type { Checkpoint, CheckpointChanges, CheckpointStore, GroupId } from "./checkpoints.js";
import { StalledSessionTerminator } from "./stalls.js";
import { type PostgresConnection, type PostgresPool, runInTransaction } from "./transactions.js";

export type { PostgresConnection, PostgresPool };

// The tables are those of the Java and Python stores, so all can share a group.
const CREATE_TABLES = `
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
    PRIMARY KEY (topic, group_name, generation))`;
const WHERE_GROUP = "WHERE topic = $1 AND group_name = $2";
const WHERE_CHECKPOINT = `${WHERE_GROUP} AND generation = $3 AND cursor_text = $4`;
const INSERT_STORE_ID =
  "INSERT INTO rangelog_groups VALUES ('.', 'store-id', $1) ON CONFLICT DO NOTHING";
const SELECT_STORE_ID =
  "SELECT claim_count::text AS id FROM rangelog_groups WHERE topic = '.' AND group_name = 'store-id'";
const LOCK_GROUP = `
  INSERT INTO rangelog_groups AS stored VALUES ($1, $2, 1)
  ON CONFLICT (topic, group_name) DO UPDATE SET claim_count = stored.claim_count + 1`;
const SELECT_CHECKPOINTS = `
  SELECT generation::text, cursor_text AS cursor FROM rangelog_checkpoints ${WHERE_GROUP}`;
const SELECT_CHECKPOINT = `SELECT 1 FROM rangelog_checkpoints ${WHERE_CHECKPOINT}`;
const INSERT_CHECKPOINT = "INSERT INTO rangelog_checkpoints VALUES ($1, $2, $3, $4)";
const UPDATE_CHECKPOINT = `UPDATE rangelog_checkpoints SET cursor_text = $5 ${WHERE_CHECKPOINT}`;
const DELETE_CHECKPOINT = `DELETE FROM rangelog_checkpoints ${WHERE_CHECKPOINT}`;
const SET_TIMEOUTS = `
  SELECT set_config('idle_in_transaction_session_timeout', $1, true),
    set_config('lock_timeout', $1, true), pg_backend_pid() AS pid`;

/** The SQLSTATEs of a lock timeout and of a deadlock. */
const CONFLICT_STATES: unknown[] = ["55P03", "40P01"];

/**
 * A CheckpointStore that takes a connection from `pool` for each transaction. PostgreSQL rolls a
 * transaction back once it has waited for its worker, or for a lock, for `stallTimeoutMillis`. A
 * slow transaction takes a second connection, which ends the stalled workers that block it.
 */
export class PostgresStore<Connection extends PostgresConnection>
  implements CheckpointStore<Connection>
{
  readonly #terminator: StalledSessionTerminator;

  constructor(
    private readonly pool: PostgresPool<Connection>,
    readonly stallTimeoutMillis = 3000,
  ) {
    if (!(stallTimeoutMillis >= 1)) {
      throw new RangeError(`stallTimeoutMillis must be at least 1, but is ${stallTimeoutMillis}`);
    }
    this.#terminator = new StalledSessionTerminator(pool, stallTimeoutMillis);
  }

  /** Creates the store's two tables unless they exist. Workers may call this concurrently. */
  async createTables(): Promise<void> {
    await this.#runTransaction(async (connection) => {
      await connection.query("SELECT pg_advisory_xact_lock(hashtext('rangelog_groups'))");
      // CREATE TABLE IF NOT EXISTS needs the CREATE privilege even if the table exists.
      if (await findsRow(connection, "SELECT WHERE to_regclass('rangelog_groups') IS NULL", [])) {
        await connection.query(CREATE_TABLES);
      }
      await readOrInsertStoreId(connection);
      return true;
    });
  }

  async updateCheckpoints(
    group: GroupId,
    computeChanges: (storeId: string, checkpoints: Checkpoint[]) => Promise<CheckpointChanges>,
  ): Promise<void> {
    try {
      await this.#runTransaction(async (connection) => {
        const storeId = await readOrInsertStoreId(connection);
        await connection.query(LOCK_GROUP, [group.topic, group.name]);
        const { rows } = await connection.query(SELECT_CHECKPOINTS, [group.topic, group.name]);
        const changes = await computeChanges(storeId, rows as Checkpoint[]);
        for (const checkpoint of changes.delete) {
          if (!(await findsRow(connection, DELETE_CHECKPOINT, listValues(group, checkpoint)))) {
            return false;
          }
        }
        for (const checkpoint of changes.insert) {
          await connection.query(INSERT_CHECKPOINT, listValues(group, checkpoint));
        }
        return true;
      });
    } catch (error) {
      if (!CONFLICT_STATES.includes((error as { code?: unknown }).code)) {
        throw error;
      }
    }
  }

  commitOutput(
    group: GroupId,
    expected: Checkpoint,
    cursor: string,
    writeOutput: (connection: Connection) => Promise<boolean>,
  ): Promise<boolean> {
    return this.#runTransaction(async (connection) => {
      // The row stays locked, so a claim waits for the outcome of this transaction.
      const values = [...listValues(group, expected), cursor];
      if (
        !(await findsRow(connection, UPDATE_CHECKPOINT, values)) ||
        !(await writeOutput(connection))
      ) {
        return false;
      }
      // After a failed statement, PostgreSQL turns a commit into a silent rollback.
      if (
        !(await findsRow(connection, SELECT_CHECKPOINT, listValues(group, { ...expected, cursor })))
      ) {
        throw new Error("writeOutput rolled back the transaction");
      }
      return true;
    });
  }

  /** Commits if `runStatements` returns true. */
  #runTransaction(runStatements: (connection: Connection) => Promise<boolean>): Promise<boolean> {
    return runInTransaction(this.pool, async (connection) => {
      const { rows } = await connection.query(SET_TIMEOUTS, [`${this.stallTimeoutMillis}ms`]);
      const stopWatch = this.#terminator.watchSession((rows[0] as { pid: number }).pid);
      return runStatements(connection).finally(stopWatch);
    });
  }
}

function listValues(group: GroupId, checkpoint: Checkpoint): string[] {
  return [group.topic, group.name, checkpoint.generation, checkpoint.cursor];
}

async function findsRow(
  connection: PostgresConnection,
  statement: string,
  values: string[],
): Promise<boolean> {
  return (await connection.query(statement, values)).rowCount === 1;
}

async function readOrInsertStoreId(connection: PostgresConnection): Promise<string> {
  await connection.query(INSERT_STORE_ID, [`${1n + (randomBytes(8).readBigUInt64BE() >> 2n)}`]);
  const { rows } = await connection.query(SELECT_STORE_ID);
  return (rows[0] as { id: string }).id;
}
