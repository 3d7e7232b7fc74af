package io.rangelog.client;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.SQLTransientException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import javax.sql.DataSource;

/**
 * Runs the transactions of a {@link JdbcCheckpointStore}. On PostgreSQL, it bounds how long a
 * stalled worker keeps its locks. Thread-safe.
 */
final class JdbcTransactionRunner {
  private static final int MAX_ATTEMPT_COUNT = 10;
  private static final String LOCK_TIMEOUT_STATE = "55P03";

  /** A duplicate key, table or type; a serialization failure; a deadlock; a lock timeout. */
  private static final Set<String> CONFLICT_STATES =
      Set.of("23000", "23505", "42P07", "42710", "40001", "40P01", LOCK_TIMEOUT_STATE);

  /**
   * The idle timeout misses a session whose client stops in the middle of a statement batch or of a
   * result, because PostgreSQL counts it as active. Only the store's transactions write its tables,
   * so their locks identify the sessions that may be terminated.
   */
  private static final String TERMINATE_STALLED_SESSIONS =
      """
      SELECT pg_terminate_backend(pid) FROM pg_stat_activity
      WHERE datname = current_database() AND usename = session_user
        AND wait_event_type = 'Client'
        AND state_change < clock_timestamp() - ? * INTERVAL '1 millisecond'
        AND pid IN (
          SELECT pid FROM pg_locks
          WHERE mode = 'RowExclusiveLock'
            AND relation IN (to_regclass('rangelog_groups'), to_regclass('rangelog_checkpoints')))
      """;

  /** Returns true to commit, and false to roll back. */
  interface TransactionBody {
    boolean executeStatements(Connection connection) throws SQLException;
  }

  private final DataSource dataSource;
  private final long stallTimeoutMillis;

  JdbcTransactionRunner(DataSource dataSource, Duration stallTimeout) {
    // PostgreSQL reads a timeout of 0 ms as no timeout.
    if (stallTimeout.compareTo(Duration.ofMillis(1)) < 0
        || stallTimeout.compareTo(Duration.ofDays(1)) > 0) {
      throw new IllegalArgumentException(
          "stallTimeout must be from 1 ms to 1 day, but is " + stallTimeout);
    }
    this.dataSource = Objects.requireNonNull(dataSource, "dataSource");
    this.stallTimeoutMillis = stallTimeout.toMillis();
  }

  /** Runs {@code body} once, and returns whether it was committed. */
  boolean runTransaction(TransactionBody body) throws SQLException {
    try (Connection connection = dataSource.getConnection()) {
      boolean isPostgres = connection.getMetaData().getDatabaseProductName().equals("PostgreSQL");
      boolean wasAutoCommit = connection.getAutoCommit();
      connection.setAutoCommit(false);
      boolean isCommitted;
      try {
        if (isPostgres) {
          setTimeouts(connection);
        }
        isCommitted = body.executeStatements(connection);
        if (isCommitted) {
          connection.commit();
        } else {
          connection.rollback();
        }
      } catch (Throwable failure) {
        try {
          connection.rollback();
          if (isPostgres
              && failure instanceof SQLException sqlFailure
              && LOCK_TIMEOUT_STATE.equals(sqlFailure.getSQLState())) {
            terminateStalledSessions(connection);
          }
          // Only after a successful rollback: enabling auto-commit commits an open transaction.
          connection.setAutoCommit(wasAutoCommit);
        } catch (SQLException cleanupFailure) {
          failure.addSuppressed(cleanupFailure);
        }
        throw failure;
      }
      connection.setAutoCommit(wasAutoCommit);
      return isCommitted;
    }
  }

  /** Repeats {@code body} while it returns false or conflicts with another transaction. */
  void runUntilCommitted(TransactionBody body) throws SQLException {
    SQLException lastConflict = null;
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      try {
        if (runTransaction(body)) {
          return;
        }
      } catch (SQLException e) {
        if (!CONFLICT_STATES.contains(String.valueOf(e.getSQLState()))) {
          throw e;
        }
        lastConflict = e;
      }
    }
    throw new SQLTransientException(
        "the transaction conflicted with others in " + MAX_ATTEMPT_COUNT + " attempts",
        lastConflict);
  }

  private void setTimeouts(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(
          "SET LOCAL idle_in_transaction_session_timeout = "
              + stallTimeoutMillis
              + "; SET LOCAL lock_timeout = "
              + stallTimeoutMillis);
    }
  }

  private void terminateStalledSessions(Connection connection) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(TERMINATE_STALLED_SESSIONS)) {
      statement.setLong(1, stallTimeoutMillis);
      statement.execute();
    } finally {
      connection.rollback();
    }
  }
}
