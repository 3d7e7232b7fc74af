/** What the store needs of a PoolClient of the package pg. */
export interface PostgresConnection {
  query(text: string, values?: unknown[]): Promise<{ rows: unknown[]; rowCount: number | null }>;
  release(destroy?: boolean): void;
  on(event: "error", listener: () => void): unknown;
  off(event: "error", listener: () => void): unknown;
}

export interface PostgresPool<Connection> {
  connect(): Promise<Connection>;
}

/** Commits if `runStatements` returns true. */
export async function runInTransaction<Connection extends PostgresConnection>(
  pool: PostgresPool<Connection>,
  runStatements: (connection: Connection) => Promise<boolean>,
): Promise<boolean> {
  const connection = await pool.connect();
  // Without a listener, a session that PostgreSQL ends would end the process. The next query fails.
  const ignoreError = () => {};
  connection.on("error", ignoreError);
  let shouldCommit: boolean | undefined;
  try {
    await connection.query("BEGIN ISOLATION LEVEL READ COMMITTED");
    shouldCommit = await runStatements(connection);
    await connection.query(shouldCommit ? "COMMIT" : "ROLLBACK");
    connection.off("error", ignoreError);
    connection.release();
    return shouldCommit;
  } catch (error) {
    // Closing the connection rolls its transaction back, so a failed ROLLBACK is no error.
    connection.release(true);
    if (shouldCommit === false) {
      return false;
    }
    throw error;
  }
}
