package io.rangelog.client;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Ends the PostgreSQL sessions of stalled workers. The idle timeout misses a session whose client
 * stops in the middle of a statement batch, a COPY or a result, because PostgreSQL counts it as
 * active. Each call needs a transaction of its own. Thread-safe.
 */
final class StalledSessionTerminator {
  /** Only the store's transactions write its tables, so their locks identify its sessions. */
  private static final String SELECT_STORE_SESSIONS =
      """
      SELECT pid FROM pg_locks
      WHERE mode = 'RowExclusiveLock'
        AND relation IN (to_regclass('rangelog_groups'), to_regclass('rangelog_checkpoints'))
      """;

  private static final String SELECT_BLOCKERS =
      SELECT_STORE_SESSIONS + "AND pid = ANY (pg_blocking_pids(?))";

  /** The column xmax of a locked row is the ID of the transaction that has changed it. */
  private static final String SELECT_WORKERS =
      SELECT_STORE_SESSIONS
          + """
          AND pid IN (
            SELECT pid FROM pg_locks WHERE mode = 'ExclusiveLock' AND transactionid IN (
              SELECT row_xmax FROM (
                SELECT xmax AS row_xmax, topic, group_name FROM rangelog_groups
                UNION ALL SELECT xmax, topic, group_name FROM rangelog_checkpoints) AS store_rows
              WHERE topic = ? AND group_name = ?))
          """;

  private static final String COPY_STATE = "concat_ws(' ', pid, state_change, bytes_processed)";

  private static final String SELECT_COPY_STATES =
      "SELECT " + COPY_STATE + " FROM pg_stat_activity JOIN pg_stat_progress_copy USING (pid)";

  /** The column state_change is the start of a statement, so a COPY must also have stood still. */
  private static final String TERMINATE_SESSIONS =
      """
      SELECT pg_terminate_backend(pid)
      FROM pg_stat_activity AS activity LEFT JOIN pg_stat_progress_copy USING (pid)
      WHERE activity.datname = current_database() AND usename = session_user AND pid = ANY (?)
        AND wait_event_type = 'Client'
        AND state_change < clock_timestamp() - ? * INTERVAL '1 millisecond'
        AND (bytes_processed IS NULL OR %s = ANY (?))
      """
          .formatted(COPY_STATE);

  private final Duration stallTimeout;

  /** When each present state of a COPY was first seen. */
  private final Map<String, Long> startNanosByCopyState = new HashMap<>();

  StalledSessionTerminator(Duration stallTimeout) {
    this.stallTimeout = stallTimeout;
  }

  /** Terminates the stalled transactions that hold rows of one group. */
  void terminateWorkers(Connection connection, String topic, String group) throws SQLException {
    terminateSessions(connection, queryColumn(connection, SELECT_WORKERS, topic, group));
  }

  /** Terminates the stalled transactions for which the session {@code processId} is waiting. */
  void terminateBlockers(Connection connection, int processId) throws SQLException {
    terminateSessions(connection, queryColumn(connection, SELECT_BLOCKERS, processId));
  }

  private void terminateSessions(Connection connection, List<String> processIds)
      throws SQLException {
    if (processIds.isEmpty()) {
      return;
    }
    // A default role may own the tables, but only the login role may see and end its sessions.
    try (Statement statement = connection.createStatement()) {
      statement.execute("SET LOCAL ROLE NONE");
    }
    List<String> stalledStates = findStalledCopies(queryColumn(connection, SELECT_COPY_STATES));
    queryColumn(
        connection,
        TERMINATE_SESSIONS,
        connection.createArrayOf("integer", processIds.toArray()),
        stallTimeout.toMillis(),
        connection.createArrayOf("text", stalledStates.toArray()));
  }

  private synchronized List<String> findStalledCopies(List<String> copyStates) {
    long nowNanos = System.nanoTime();
    startNanosByCopyState.keySet().retainAll(copyStates);
    copyStates.forEach(state -> startNanosByCopyState.putIfAbsent(state, nowNanos));
    return startNanosByCopyState.entrySet().stream()
        .filter(entry -> nowNanos - entry.getValue() >= stallTimeout.toNanos())
        .map(Map.Entry::getKey)
        .toList();
  }

  private static List<String> queryColumn(Connection connection, String sql, Object... parameters)
      throws SQLException {
    List<String> values = new ArrayList<>();
    try (PreparedStatement statement = connection.prepareStatement(sql);
        ResultSet rows =
            JdbcTransactionRunner.bindParameters(statement, parameters).executeQuery()) {
      while (rows.next()) {
        values.add(rows.getString(1));
      }
    }
    return values;
  }
}
