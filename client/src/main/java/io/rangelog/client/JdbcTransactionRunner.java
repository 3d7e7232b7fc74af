package io.rangelog.client;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLTransientException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.sql.DataSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the transactions of a {@link JdbcCheckpointStore}. On PostgreSQL, it bounds how long a
 * stalled worker keeps its locks. Thread-safe.
 */
final class JdbcTransactionRunner {
  private static final Logger LOG = LoggerFactory.getLogger(JdbcTransactionRunner.class);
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

  private static final String TERMINATE_STALLED_BLOCKERS =
      TERMINATE_STALLED_SESSIONS + "AND pid = ANY (pg_blocking_pids(?))";

  /** The column xmax of a locked row is the ID of the transaction that has changed it. */
  private static final String TERMINATE_STALLED_WORKERS =
      TERMINATE_STALLED_SESSIONS
          + """
          AND backend_xid IN (
            SELECT row_xmax FROM (
              SELECT xmax AS row_xmax, topic, group_name FROM rangelog_groups
              UNION ALL SELECT xmax, topic, group_name FROM rangelog_checkpoints) AS store_rows
            WHERE topic = ? AND group_name = ?)
          """;

  /** Returns true to commit, and false to roll back. */
  interface TransactionBody {
    boolean executeStatements(Connection connection) throws SQLException;
  }

  private final DataSource dataSource;
  private final long stallTimeoutMillis;

  /** The lock timeouts whose retries are yet to be watched for a stalled blocker. */
  private final Semaphore lockTimeouts = new Semaphore(0);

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
      AtomicBoolean isOpen = new AtomicBoolean(true);
      boolean isCommitted;
      try {
        if (isPostgres) {
          setTimeouts(connection);
          if (lockTimeouts.tryAcquire()) {
            scheduleBlockerCheck(queryProcessId(connection), isOpen);
          }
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
          if (isLockTimeout(failure)) {
            lockTimeouts.release();
          }
          // Only after a successful rollback: enabling auto-commit commits an open transaction.
          connection.setAutoCommit(wasAutoCommit);
        } catch (SQLException cleanupFailure) {
          failure.addSuppressed(cleanupFailure);
        }
        throw failure;
      } finally {
        isOpen.set(false);
      }
      connection.setAutoCommit(wasAutoCommit);
      return isCommitted;
    }
  }

  void runUntilCommitted(TransactionBody body) throws SQLException {
    runUntilCommitted(body, connection -> false);
  }

  /** Repeats {@code body} while it returns false or conflicts with another transaction. */
  void runUntilCommitted(TransactionBody body, TransactionBody onLockTimeout) throws SQLException {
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
        if (isLockTimeout(e)) {
          runTransaction(onLockTimeout);
        }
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

  /** Terminates the stalled transactions that hold rows of one group. */
  boolean terminateStalledWorkers(Connection connection, String topic, String group)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(TERMINATE_STALLED_WORKERS)) {
      statement.setLong(1, stallTimeoutMillis);
      statement.setString(2, topic);
      statement.setString(3, group);
      return statement.execute();
    }
  }

  /**
   * PostgreSQL names a session's blockers only while it waits, so this takes a second connection.
   */
  private void scheduleBlockerCheck(int processId, AtomicBoolean isOpen) {
    CompletableFuture.delayedExecutor(stallTimeoutMillis / 2 + 1, TimeUnit.MILLISECONDS)
        .execute(
            () -> {
              if (isOpen.get()) {
                terminateStalledBlockers(processId);
                scheduleBlockerCheck(processId, isOpen);
              }
            });
  }

  private static int queryProcessId(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery("SELECT pg_backend_pid()")) {
      rows.next();
      return rows.getInt(1);
    }
  }

  private void terminateStalledBlockers(int processId) {
    try (Connection connection = dataSource.getConnection();
        PreparedStatement statement = connection.prepareStatement(TERMINATE_STALLED_BLOCKERS)) {
      statement.setLong(1, stallTimeoutMillis);
      statement.setInt(2, processId);
      statement.execute();
    } catch (SQLException e) {
      LOG.warn("Cannot terminate the stalled blockers of PostgreSQL process {}", processId, e);
    }
  }

  private static boolean isLockTimeout(Throwable failure) {
    return failure instanceof SQLException sqlFailure
        && LOCK_TIMEOUT_STATE.equals(sqlFailure.getSQLState());
  }
}
