package io.rangelog.client;

import static io.rangelog.client.JdbcTransactionRunner.bindParameters;

import java.security.SecureRandom;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import javax.sql.DataSource;

/**
 * A {@link CheckpointStore} in the application's SQL database. Thread-safe; workers and groups may
 * share one. Each transaction takes its own connection, so use a pooling {@link DataSource}.
 *
 * <pre>{@code
 * GroupBatch batch = consumer.poll(Duration.ofSeconds(1));
 * consumer.commit(batch, store.createTransaction(connection -> insertRows(connection, batch)));
 * }</pre>
 *
 * <p>Every change of a checkpoint row compares its generation and cursor, and the claims of a group
 * are serialized by its row in {@code rangelog_groups}. This is correct at {@code READ COMMITTED}
 * and above.
 */
public final class JdbcCheckpointStore implements CheckpointStore {
  /** Equal to the default session timeout, after which a paused worker loses its keys. */
  private static final Duration DEFAULT_STALL_TIMEOUT = Duration.ofSeconds(3);

  private static final String UNDEFINED_TABLE_STATE = "42P01";

  private static final String CREATE_GROUPS_TABLE =
      """
      CREATE TABLE IF NOT EXISTS rangelog_groups (
        topic VARCHAR(255) NOT NULL,
        group_name VARCHAR(255) NOT NULL,
        claim_count BIGINT NOT NULL,
        PRIMARY KEY (topic, group_name))
      """;
  private static final String CREATE_CHECKPOINTS_TABLE =
      """
      CREATE TABLE IF NOT EXISTS rangelog_checkpoints (
        topic VARCHAR(255) NOT NULL,
        group_name VARCHAR(255) NOT NULL,
        generation BIGINT NOT NULL,
        cursor_text TEXT NOT NULL,
        PRIMARY KEY (topic, group_name, generation))
      """;

  private static final String WHERE_GROUP = " WHERE topic = ? AND group_name = ?";
  private static final String WHERE_CHECKPOINT =
      WHERE_GROUP + " AND generation = ? AND cursor_text = ?";
  private static final String LOCK_GROUP =
      "UPDATE rangelog_groups SET claim_count = claim_count + 1" + WHERE_GROUP;
  private static final String INSERT_GROUP =
      "INSERT INTO rangelog_groups (topic, group_name, claim_count) VALUES (?, ?, 1)";

  // No topic name starts with a dot. A third table would need the CREATE privilege in an upgrade.
  private static final String SELECT_STORE_ID =
      "SELECT claim_count FROM rangelog_groups WHERE topic = '.' AND group_name = 'store-id'";
  private static final String INSERT_STORE_ID =
      "INSERT INTO rangelog_groups (topic, group_name, claim_count) VALUES ('.', 'store-id', ?)";

  private static final String SELECT_CHECKPOINTS =
      "SELECT generation, cursor_text FROM rangelog_checkpoints" + WHERE_GROUP;
  private static final String SELECT_CHECKPOINT =
      "SELECT 1 FROM rangelog_checkpoints" + WHERE_CHECKPOINT;
  private static final String INSERT_CHECKPOINT =
      "INSERT INTO rangelog_checkpoints (topic, group_name, generation, cursor_text)"
          + " VALUES (?, ?, ?, ?)";
  private static final String UPDATE_CHECKPOINT =
      "UPDATE rangelog_checkpoints SET cursor_text = ?" + WHERE_CHECKPOINT;
  private static final String DELETE_CHECKPOINT =
      "DELETE FROM rangelog_checkpoints" + WHERE_CHECKPOINT;

  /** The application's part of a transaction. */
  @FunctionalInterface
  public interface OutputWriter {
    /**
     * Writes the output of one batch. It may use savepoints, but must not commit or close {@code
     * connection}. An exception rolls back the output and the checkpoint.
     */
    void writeOutput(Connection connection) throws SQLException;
  }

  private final JdbcTransactionRunner runner;

  /** Uses a stall timeout of 3 s. */
  public JdbcCheckpointStore(DataSource dataSource) {
    this(dataSource, DEFAULT_STALL_TIMEOUT);
  }

  /**
   * Creates a store without connecting.
   *
   * @param stallTimeout on PostgreSQL, how long a transaction may wait for its worker or for a lock
   *     before it is rolled back. Other databases need a timeout in their own configuration.
   */
  public JdbcCheckpointStore(DataSource dataSource, Duration stallTimeout) {
    this.runner = new JdbcTransactionRunner(dataSource, stallTimeout);
  }

  /** Creates the store's two tables unless they exist. Workers may call this concurrently. */
  public void createTables() throws SQLException {
    boolean hasTables = canReadTables();
    runner.runUntilCommitted(
        connection -> {
          if (!hasTables) {
            try (Statement statement = connection.createStatement()) {
              statement.execute(CREATE_GROUPS_TABLE);
              statement.execute(CREATE_CHECKPOINTS_TABLE);
            }
          }
          readOrInsertStoreId(connection);
          return true;
        });
  }

  /**
   * PostgreSQL requires the CREATE privilege for CREATE TABLE IF NOT EXISTS in any case, and checks
   * only the first schema of the search path. Only a missing table may therefore lead to it.
   */
  private boolean canReadTables() throws SQLException {
    return runner.runTransaction(
        connection -> {
          boolean isPostgres = JdbcTransactionRunner.isPostgres(connection);
          try (Statement statement = connection.createStatement()) {
            return statement.execute(
                "SELECT 1 FROM rangelog_groups, rangelog_checkpoints WHERE 1 = 0");
          } catch (SQLException e) {
            // Other databases have no common SQLSTATE for a missing table.
            if (isPostgres && !UNDEFINED_TABLE_STATE.equals(e.getSQLState())) {
              throw e;
            }
            return false;
          }
        });
  }

  /**
   * Returns the transaction for {@link GroupConsumer#commit(GroupBatch, CheckpointTransaction)}. It
   * calls {@code writer} at most once, and not at all if another worker has claimed the keys.
   */
  public CheckpointTransaction<SQLException> createTransaction(OutputWriter writer) {
    return new CheckpointTransaction<>() {
      @Override
      public boolean commit(String topic, String group, Checkpoint expected, Checkpoint next)
          throws SQLException {
        return commit(topic, group, expected, next, () -> true);
      }

      @Override
      public boolean commit(
          String topic, String group, Checkpoint expected, Checkpoint next, BooleanSupplier isOwner)
          throws SQLException {
        return runner.runCommit(
            topic,
            group,
            connection -> {
              GroupRows rows = new GroupRows(connection, topic, group);
              // The row stays locked, so a claim waits for the outcome of this transaction.
              if (!isOwner.getAsBoolean() || !rows.replaceCheckpoint(expected, next)) {
                return false;
              }
              JdbcTransactionRunner.runWriter(connection, writer);
              // After a failed statement, PostgreSQL turns a commit into a silent rollback.
              if (!rows.containsCheckpoint(next)) {
                throw new SQLException("the output writer rolled back the transaction");
              }
              return isOwner.getAsBoolean();
            });
      }
    };
  }

  /**
   * {@inheritDoc}
   *
   * @throws CheckpointStoreException if the database fails
   */
  @Override
  public void updateCheckpoints(
      String topic, String group, UnaryOperator<List<Checkpoint>> update) {
    try {
      runner.runUntilCommitted(
          connection -> new GroupRows(connection, topic, group).applyUpdate(update),
          connection -> runner.terminateStalledWorkers(connection, topic, group));
    } catch (SQLException e) {
      throw new CheckpointStoreException(
          String.format(
              "cannot update the checkpoints of group '%s' of topic '%s': %s",
              group, topic, e.getMessage()),
          e);
    }
  }

  /**
   * {@inheritDoc}
   *
   * <p>Tables that {@link #createTables} has not created get their ID now.
   *
   * @throws CheckpointStoreException if the database fails
   */
  @Override
  public long readStoreId() {
    AtomicLong storeId = new AtomicLong();
    try {
      runner.runUntilCommitted(
          connection -> {
            storeId.set(readOrInsertStoreId(connection));
            return true;
          });
    } catch (SQLException e) {
      throw new CheckpointStoreException(
          "cannot read the ID of the checkpoint store: " + e.getMessage(), e);
    }
    return storeId.get();
  }

  private static long readOrInsertStoreId(Connection connection) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(SELECT_STORE_ID);
        ResultSet rows = statement.executeQuery()) {
      if (rows.next()) {
        return rows.getLong(1);
      }
    }
    long storeId = new SecureRandom().nextLong(1, Long.MAX_VALUE);
    try (PreparedStatement statement = connection.prepareStatement(INSERT_STORE_ID)) {
      bindParameters(statement, storeId).executeUpdate();
    }
    return storeId;
  }

  /** The rows of one group, within one transaction. */
  private record GroupRows(Connection connection, String topic, String group) {
    /**
     * Returns false if a row that {@code update} changes was committed after it was read. Other
     * rows are not locked, so a claim neither delays nor waits for the workers of other keys.
     */
    boolean applyUpdate(UnaryOperator<List<Checkpoint>> update) throws SQLException {
      if (executeUpdate(LOCK_GROUP, topic, group) == 0) {
        executeUpdate(INSERT_GROUP, topic, group);
      }
      List<Checkpoint> stored = readCheckpoints();
      List<Checkpoint> updated = update.apply(stored);
      for (Checkpoint checkpoint : stored) {
        if (!updated.contains(checkpoint)
            && executeUpdate(DELETE_CHECKPOINT, toParameters(checkpoint)) == 0) {
          return false;
        }
      }
      for (Checkpoint checkpoint : updated) {
        if (!stored.contains(checkpoint)) {
          executeUpdate(INSERT_CHECKPOINT, toParameters(checkpoint));
        }
      }
      return true;
    }

    boolean replaceCheckpoint(Checkpoint expected, Checkpoint next) throws SQLException {
      int rowCount =
          executeUpdate(
              UPDATE_CHECKPOINT,
              next.cursor().encode(),
              topic,
              group,
              expected.generation(),
              expected.cursor().encode());
      return rowCount == 1;
    }

    boolean containsCheckpoint(Checkpoint checkpoint) throws SQLException {
      try (PreparedStatement statement = connection.prepareStatement(SELECT_CHECKPOINT);
          ResultSet rows = bindParameters(statement, toParameters(checkpoint)).executeQuery()) {
        return rows.next();
      }
    }

    private List<Checkpoint> readCheckpoints() throws SQLException {
      List<Checkpoint> checkpoints = new ArrayList<>();
      try (PreparedStatement statement = connection.prepareStatement(SELECT_CHECKPOINTS);
          ResultSet rows = bindParameters(statement, topic, group).executeQuery()) {
        while (rows.next()) {
          checkpoints.add(new Checkpoint(rows.getLong(1), Cursor.parse(rows.getString(2))));
        }
      }
      return List.copyOf(checkpoints);
    }

    private int executeUpdate(String sql, Object... parameters) throws SQLException {
      try (PreparedStatement statement = connection.prepareStatement(sql)) {
        return bindParameters(statement, parameters).executeUpdate();
      }
    }

    private Object[] toParameters(Checkpoint checkpoint) {
      return new Object[] {topic, group, checkpoint.generation(), checkpoint.cursor().encode()};
    }
  }
}
