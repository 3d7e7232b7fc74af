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
import java.util.concurrent.ConcurrentHashMap;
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

  /** A lock timeout, and a statement timeout, which ends a wait for a lock if it is shorter. */
  private static final Set<String> TIMEOUT_STATES = Set.of("55P03", "57014");

  /** A duplicate key, table or type; a serialization failure; a deadlock. */
  private static final Set<String> CONFLICT_STATES =
      Set.of("23000", "23505", "42P07", "42710", "40001", "40P01");

  private static final int BLOCKER_CHECKS_PER_STALL_TIMEOUT = 10;

  /**
   * At SERIALIZABLE, a sequential scan of the store's small tables locks all their rows, so that a
   * transaction fails whenever any other worker commits first.
   */
  private static final String DISABLE_SEQUENTIAL_SCANS =
      """
      SELECT set_config('rangelog.enable_seqscan', current_setting('enable_seqscan'), true),
        set_config('enable_seqscan', 'off', true)
      WHERE current_setting('transaction_isolation') = 'serializable'
      """;

  private static final String RESTORE_SEQUENTIAL_SCANS =
      """
      SELECT set_config('enable_seqscan', current_setting('rangelog.enable_seqscan'), true)
      WHERE current_setting('transaction_isolation') = 'serializable'
      """;

  /** Returns true to commit, and false to roll back. */
  interface TransactionBody {
    boolean executeStatements(Connection connection) throws SQLException;
  }

  private final DataSource dataSource;
  private final long stallTimeoutMillis;

  private final StalledSessionTerminator terminator;

  /** The groups whose last commit timed out. The next one is watched for a stalled blocker. */
  private final Set<BlockedGroup> blockedGroups = ConcurrentHashMap.newKeySet();

  private record BlockedGroup(String topic, String group) {}

  JdbcTransactionRunner(DataSource dataSource, Duration stallTimeout) {
    // PostgreSQL reads a timeout of 0 ms as no timeout.
    if (stallTimeout.compareTo(Duration.ofMillis(1)) < 0
        || stallTimeout.compareTo(Duration.ofDays(1)) > 0) {
      throw new IllegalArgumentException(
          "stallTimeout must be from 1 ms to 1 day, but is " + stallTimeout);
    }
    this.dataSource = Objects.requireNonNull(dataSource, "dataSource");
    this.stallTimeoutMillis = stallTimeout.toMillis();
    this.terminator = new StalledSessionTerminator(stallTimeout);
  }

  /** Runs {@code body} once, and returns whether it was committed. */
  boolean runTransaction(TransactionBody body) throws SQLException {
    try (Connection connection = dataSource.getConnection()) {
      boolean wasAutoCommit = connection.getAutoCommit();
      connection.setAutoCommit(false);
      boolean isCommitted;
      try {
        executeOnPostgres(
            connection,
            "SET LOCAL idle_in_transaction_session_timeout = "
                + stallTimeoutMillis
                + "; SET LOCAL lock_timeout = "
                + stallTimeoutMillis
                + "; "
                + DISABLE_SEQUENTIAL_SCANS);
        isCommitted = body.executeStatements(connection);
        if (isCommitted) {
          // The application's deferred triggers run during the commit.
          executeOnPostgres(connection, RESTORE_SEQUENTIAL_SCANS);
          connection.commit();
        } else {
          connection.rollback();
        }
      } catch (Throwable failure) {
        try {
          connection.rollback();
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

  /** As {@link #runTransaction}, for a commit, which may wait for the output rows of any group. */
  boolean runCommit(String topic, String group, TransactionBody body) throws SQLException {
    BlockedGroup key = new BlockedGroup(topic, group);
    try {
      return runWatchedTransaction(blockedGroups.remove(key), body);
    } catch (SQLException e) {
      if (isTimeout(e)) {
        blockedGroups.add(key);
      }
      throw e;
    }
  }

  /** If {@code terminatesBlockers}, ends the stalled transactions for which {@code body} waits. */
  private boolean runWatchedTransaction(boolean terminatesBlockers, TransactionBody body)
      throws SQLException {
    AtomicBoolean isOpen = new AtomicBoolean(true);
    try {
      return runTransaction(
          connection -> {
            if (terminatesBlockers) {
              scheduleBlockerCheck(queryProcessId(connection), isOpen);
            }
            return body.executeStatements(connection);
          });
    } finally {
      isOpen.set(false);
    }
  }

  /** Runs the application's statements with its own planner settings. */
  static void runWriter(Connection connection, JdbcCheckpointStore.OutputWriter writer)
      throws SQLException {
    executeOnPostgres(connection, RESTORE_SEQUENTIAL_SCANS);
    writer.writeOutput(connection);
    executeOnPostgres(connection, DISABLE_SEQUENTIAL_SCANS);
  }

  void runUntilCommitted(TransactionBody body) throws SQLException {
    runUntilCommitted(body, connection -> false);
  }

  /** Repeats {@code body} while it returns false or conflicts with another transaction. */
  void runUntilCommitted(TransactionBody body, TransactionBody onLockTimeout) throws SQLException {
    SQLException lastConflict = null;
    int timeoutCount = 0;
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      try {
        // A row that was locked under a released savepoint does not name its session, so
        // onLockTimeout can miss the blocker.
        if (runWatchedTransaction(timeoutCount >= 2, body)) {
          return;
        }
      } catch (SQLException e) {
        if (!isTimeout(e) && !CONFLICT_STATES.contains(String.valueOf(e.getSQLState()))) {
          throw e;
        }
        lastConflict = e;
        if (isTimeout(e)) {
          timeoutCount++;
          runTransaction(onLockTimeout);
        }
      }
    }
    throw new SQLTransientException(
        "the transaction conflicted with others in "
            + MAX_ATTEMPT_COUNT
            + " attempts"
            + (lastConflict == null ? "" : ": " + lastConflict.getMessage()),
        lastConflict);
  }

  /** Terminates the stalled transactions that hold rows of one group. */
  boolean terminateStalledWorkers(Connection connection, String topic, String group)
      throws SQLException {
    terminator.terminateWorkers(connection, topic, group);
    return true;
  }

  static PreparedStatement bindParameters(PreparedStatement statement, Object... parameters)
      throws SQLException {
    for (int index = 0; index < parameters.length; index++) {
      statement.setObject(index + 1, parameters[index]);
    }
    return statement;
  }

  static boolean isPostgres(Connection connection) throws SQLException {
    return connection.getMetaData().getDatabaseProductName().equals("PostgreSQL");
  }

  private static void executeOnPostgres(Connection connection, String sql) throws SQLException {
    if (isPostgres(connection)) {
      try (Statement statement = connection.createStatement()) {
        statement.execute(sql);
      }
    }
  }

  /**
   * PostgreSQL names a session's blockers only while it waits, so this takes a second connection.
   */
  private void scheduleBlockerCheck(int processId, AtomicBoolean isOpen) {
    CompletableFuture.delayedExecutor(
            stallTimeoutMillis / BLOCKER_CHECKS_PER_STALL_TIMEOUT + 1, TimeUnit.MILLISECONDS)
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
    try {
      runTransaction(
          connection -> {
            terminator.terminateBlockers(connection, processId);
            return true;
          });
    } catch (SQLException e) {
      LOG.warn("Cannot terminate the stalled blockers of PostgreSQL process {}", processId, e);
    }
  }

  private static boolean isTimeout(SQLException failure) {
    return TIMEOUT_STATES.contains(String.valueOf(failure.getSQLState()));
  }
}
