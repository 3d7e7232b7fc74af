package io.rangelog.examples.billing;

import static io.rangelog.examples.billing.PostgresServer.executeStatement;
import static io.rangelog.examples.billing.PostgresServer.queryColumn;
import static io.rangelog.examples.testing.ExampleFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.rangelog.client.Checkpoint;
import io.rangelog.client.CheckpointStoreException;
import io.rangelog.client.Cursor;
import io.rangelog.client.JdbcCheckpointStore;
import io.rangelog.client.JdbcCheckpointStore.OutputWriter;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.cursor.CursorCodec;
import io.rangelog.protocol.cursor.Timeline;
import io.rangelog.protocol.cursor.TopicCursor;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.ds.PGSimpleDataSource;

/** The store's contract on PostgreSQL, with each race arranged explicitly. */
@Timeout(60)
class JdbcCheckpointStoreIT {
  @RegisterExtension static final PostgresServer POSTGRES = new PostgresServer();

  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(300);
  private static final Checkpoint STORED = createCheckpoint(1, 10);
  private static final Checkpoint NEXT = createCheckpoint(1, 20);

  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final PGSimpleDataSource dataSource = new PGSimpleDataSource();
  private final CompletableFuture<Void> pauseStart = new CompletableFuture<>();
  private final CompletableFuture<Void> pauseEnd = new CompletableFuture<>();

  /** Its stall timeout does not expire during a test. */
  private final JdbcCheckpointStore store =
      new JdbcCheckpointStore(dataSource, Duration.ofMinutes(10));

  private String jdbcUrl;

  @BeforeEach
  void createSchema() throws SQLException {
    jdbcUrl = POSTGRES.createSchema();
    dataSource.setUrl(jdbcUrl);
    executeStatement(jdbcUrl, "CREATE TABLE output (line TEXT PRIMARY KEY, payload BYTEA)");
    store.createTables();
    store.updateCheckpoints("topic", "group", _ -> List.of(STORED));
  }

  @AfterEach
  void endPause() {
    pauseEnd.complete(null);
    executor.close();
  }

  @Test
  void commitRequiresTheStoredTopicGroupGenerationAndCursor() throws SQLException {
    var transaction = store.createTransaction(connection -> insertLine(connection, "a"));
    assertThat(transaction.commit("other", "group", STORED, NEXT)).isFalse();
    assertThat(transaction.commit("topic", "group' OR '' = '", STORED, NEXT)).isFalse();
    assertThat(transaction.commit("topic", "group", createCheckpoint(2, 10), NEXT)).isFalse();
    assertThat(transaction.commit("topic", "group", createCheckpoint(1, 11), NEXT)).isFalse();
    assertState(STORED);

    assertThat(transaction.commit("topic", "group", STORED, NEXT)).isTrue();
    assertThat(transaction.commit("topic", "group", STORED, NEXT)).isFalse();
    assertState(NEXT, "a");
  }

  @Test
  void workerThatLosesItsLeaseInsideTheTransactionCommitsNothing() throws SQLException {
    AtomicBoolean isOwner = new AtomicBoolean(true);
    var transaction =
        store.createTransaction(
            connection -> {
              isOwner.set(false);
              insertLine(connection, "a");
            });

    assertThat(transaction.commit("topic", "group", STORED, NEXT, isOwner::get)).isFalse();
    assertState(STORED);
  }

  @Test
  void failedWriterCommitsNeitherOutputNorCursor() throws SQLException {
    OutputWriter throwing =
        connection -> {
          insertLine(connection, "a");
          throw new IllegalStateException("writer failure");
        };
    OutputWriter ignoringFailure =
        connection -> {
          insertLine(connection, "a");
          assertThatThrownBy(() -> insertLine(connection, "a")).isInstanceOf(SQLException.class);
        };
    OutputWriter rollingBack =
        connection -> {
          connection.rollback();
          insertLine(connection, "a");
        };

    assertThatThrownBy(() -> commitOutput(store, throwing)).hasMessage("writer failure");
    assertThatThrownBy(() -> commitOutput(store, ignoringFailure)).hasMessageContaining("aborted");
    assertThatThrownBy(() -> commitOutput(store, rollingBack)).hasMessageContaining("rolled back");
    assertState(STORED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"read\\ committed", "repeatable\\ read", "serializable"})
  void claimContinuesFromACommitThatWasInProgress(String isolation) throws Exception {
    dataSource.setOptions("-c default_transaction_isolation=" + isolation);
    Future<Boolean> commit = startPausedCommit(store, _ -> pauseThread());
    Future<?> claim = executor.submit(() -> claimAllKeys(store));
    waitUntil(
        "the claim waits for the row",
        () -> !queryColumn(jdbcUrl, "SELECT pid FROM pg_locks WHERE NOT granted").isEmpty());

    pauseEnd.complete(null);

    assertThat(commit.get()).isTrue();
    claim.get();
    assertState(createCheckpoint(2, 20), "paused");
  }

  @Test
  void claimDoesNotWaitForTheTransactionOfOtherKeys() throws Exception {
    Future<Boolean> commit = startPausedCommit(store, _ -> pauseThread());

    store.updateCheckpoints("topic", "group", JdbcCheckpointStoreIT::appendCheckpoint);
    pauseEnd.complete(null);

    assertThat(commit.get()).isTrue();
    assertThat(readCheckpoints()).containsExactlyInAnyOrder(NEXT, createCheckpoint(2, 0));
  }

  @Test
  void idleTimeoutEndsTheTransactionOfAPausedWorker() throws Exception {
    JdbcCheckpointStore pausedStore = new JdbcCheckpointStore(dataSource, Duration.ofSeconds(1));
    Future<Boolean> commit = startPausedCommit(pausedStore, _ -> pauseThread());

    claimAllKeys(store);

    assertFailsAfterPause(commit);
    assertState(createCheckpoint(2, 10));
  }

  /** The user "member" has the default role "billing". */
  @ParameterizedTest
  @CsvSource({"billing, 0", "member, 0", "billing, 200"})
  void claimTerminatesAWorkerThatIsPausedInsideAStatementBatch(
      String user, int statementTimeoutMillis) throws Exception {
    dataSource.setUser(user);
    JdbcCheckpointStore pausedStore = new JdbcCheckpointStore(dataSource, Duration.ofSeconds(1));
    Future<Boolean> commit = startPausedCommit(pausedStore, this::pauseInsideStatementBatch);
    try (Connection unrelated = dataSource.getConnection()) {
      unrelated.setAutoCommit(false);
      insertLine(unrelated, "unrelated");

      dataSource.setOptions("-c statement_timeout=" + statementTimeoutMillis);
      JdbcCheckpointStore successorStore = new JdbcCheckpointStore(dataSource, SHORT_TIMEOUT);
      assertThatCode(() -> claimAllKeys(successorStore)).doesNotThrowAnyException();

      dataSource.setOptions("");
      unrelated.commit();
    }
    assertFailsAfterPause(commit);
    assertState(createCheckpoint(2, 10), "unrelated");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void claimTerminatesAPausedWorkerWhoseDriverSetsSavepoints(boolean releasesSavepoints)
      throws Exception {
    dataSource.setUrl(jdbcUrl + "&autosave=always&cleanupSavepoints=" + releasesSavepoints);
    JdbcCheckpointStore pausedStore = new JdbcCheckpointStore(dataSource, Duration.ofSeconds(1));
    Future<Boolean> commit = startPausedCommit(pausedStore, this::pauseInsideStatementBatch);

    JdbcCheckpointStore successorStore = new JdbcCheckpointStore(dataSource, SHORT_TIMEOUT);
    assertThatCode(() -> claimAllKeys(successorStore)).doesNotThrowAnyException();

    assertFailsAfterPause(commit);
    assertState(createCheckpoint(2, 10));
  }

  @Test
  void claimTerminatesACopyOnlyOnceItReceivesNoData() throws Exception {
    AtomicBoolean isSending = new AtomicBoolean(true);
    Future<Boolean> commit =
        startPausedCommit(store, connection -> copyLines(connection, isSending));
    JdbcCheckpointStore successorStore = new JdbcCheckpointStore(dataSource, SHORT_TIMEOUT);

    assertThatThrownBy(() -> claimAllKeys(successorStore)).hasMessageContaining("lock timeout");
    isSending.set(false);
    claimAllKeys(successorStore);

    assertFailsAfterPause(commit);
    assertState(createCheckpoint(2, 10));
  }

  @Test
  void serializableCommitsOfDifferentGroupsDoNotConflict() throws Exception {
    dataSource.setOptions("-c default_transaction_isolation=serializable");
    store.updateCheckpoints("topic", "other", _ -> List.of(STORED));
    executeStatement(jdbcUrl, "ANALYZE rangelog_checkpoints");
    Future<Boolean> slowCommit = startPausedCommit(store, _ -> pauseThread());

    OutputWriter checkSettings =
        connection -> {
          try (Statement statement = connection.createStatement();
              ResultSet rows = statement.executeQuery("SHOW enable_seqscan")) {
            assertThat(rows.next() && rows.getBoolean(1)).isTrue();
          }
        };
    assertThat(store.createTransaction(checkSettings).commit("topic", "other", STORED, NEXT))
        .isTrue();
    pauseEnd.complete(null);

    assertThat(slowCommit.get()).isTrue();
  }

  @Test
  void deferredTriggersRunWithTheApplicationsPlannerSettings() throws Exception {
    dataSource.setOptions("-c default_transaction_isolation=serializable");
    executeStatement(
        jdbcUrl,
        """
        CREATE FUNCTION check_settings() RETURNS trigger LANGUAGE plpgsql AS $$
          BEGIN ASSERT current_setting('enable_seqscan') = 'on'; RETURN NULL; END $$;
        CREATE CONSTRAINT TRIGGER check_output AFTER INSERT ON output INITIALLY DEFERRED
          FOR EACH ROW EXECUTE FUNCTION check_settings()
        """);

    var transaction = store.createTransaction(connection -> insertLine(connection, "line"));

    assertThat(transaction.commit("topic", "group", STORED, NEXT)).isTrue();
  }

  @Test
  void lockTimeoutSparesTheTransactionOfAnUnrelatedGroup() throws Exception {
    store.updateCheckpoints("topic", "other", _ -> List.of(STORED));
    Future<Boolean> unrelatedCommit = startPausedCommit(store, _ -> pauseThread());
    var transaction =
        new JdbcCheckpointStore(dataSource, SHORT_TIMEOUT)
            .createTransaction(connection -> insertLine(connection, "locked"));

    try (Connection blocker = dataSource.getConnection()) {
      blocker.setAutoCommit(false);
      insertLine(blocker, "locked");
      for (int attempt = 0; attempt < 3; attempt++) {
        assertThatThrownBy(() -> transaction.commit("topic", "other", STORED, NEXT))
            .hasMessageContaining("lock timeout");
      }
    }

    pauseEnd.complete(null);
    assertThat(unrelatedCommit.get()).isTrue();
    assertState(NEXT, "paused");
  }

  @Test
  void existingTablesNeedNoCreatePrivilege() throws SQLException {
    String schema = queryColumn(jdbcUrl, "SELECT current_schema()").getFirst();
    executeStatement(jdbcUrl, "REVOKE CREATE ON SCHEMA " + schema + " FROM CURRENT_USER");

    store.createTables();

    assertState(STORED);
  }

  @Test
  void failedConnectionCreatesNoSecondStoreInAnEarlierSchema() throws SQLException {
    String schema = queryColumn(jdbcUrl, "SELECT current_schema()").getFirst();
    String earlierSchema =
        queryColumn(POSTGRES.createSchema(), "SELECT current_schema()").getFirst();
    AtomicBoolean isFirstConnection = new AtomicBoolean(true);
    PGSimpleDataSource failingSource =
        new PGSimpleDataSource() {
          @Override
          public Connection getConnection() throws SQLException {
            if (isFirstConnection.getAndSet(false)) {
              throw new SQLException("the connection was refused", "08001");
            }
            return super.getConnection();
          }
        };
    failingSource.setUrl(jdbcUrl);
    failingSource.setCurrentSchema(earlierSchema + "," + schema);
    JdbcCheckpointStore restartedStore = new JdbcCheckpointStore(failingSource);

    Throwable failure = catchThrowable(restartedStore::createTables);
    restartedStore.createTables();

    assertThat(restartedStore.readStoreId()).isEqualTo(store.readStoreId());
    assertThat(failure).hasMessage("the connection was refused");
  }

  @Test
  void lockTimeoutIsNotTakenForAMissingTable() throws SQLException {
    try (Connection connection = dataSource.getConnection();
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      statement.execute("LOCK TABLE rangelog_checkpoints");

      assertThatThrownBy(new JdbcCheckpointStore(dataSource, SHORT_TIMEOUT)::createTables)
          .hasMessageContaining("lock timeout");
    }
  }

  @Test
  void commitTerminatesAPausedWorkerThatLocksTheSameOutputRow() throws Exception {
    store.updateCheckpoints("topic", "other", _ -> List.of(STORED));
    Future<Boolean> commit = startPausedCommit(store, this::pauseInsideStatementBatch);
    JdbcCheckpointStore blockedStore = new JdbcCheckpointStore(dataSource, SHORT_TIMEOUT);
    var transaction =
        blockedStore.createTransaction(connection -> insertLine(connection, "paused"));

    assertThatThrownBy(() -> transaction.commit("topic", "other", STORED, NEXT))
        .hasMessageContaining("lock timeout");
    waitUntil(
        "a retry commits",
        () -> {
          // The poll after a failed commit claims its keys again.
          blockedStore.updateCheckpoints("topic", "other", stored -> stored);
          Future<Boolean> retry =
              executor.submit(() -> transaction.commit("topic", "other", STORED, NEXT));
          waitUntil("the retry ends", retry::isDone);
          return retry.state() == Future.State.SUCCESS && retry.get();
        });

    assertFailsAfterPause(commit);
    assertState(STORED, "paused");
  }

  @ParameterizedTest
  @ValueSource(strings = {"read\\ committed", "repeatable\\ read", "serializable"})
  void concurrentWorkersCreateTheTablesAndClaimOneAtATime(String isolation) throws Exception {
    dataSource.setOptions("-c default_transaction_isolation=" + isolation);
    executeStatement(jdbcUrl, "DROP TABLE rangelog_groups, rangelog_checkpoints");
    Callable<Void> worker =
        () -> {
          store.createTables();
          store.updateCheckpoints("topic", "group", JdbcCheckpointStoreIT::appendCheckpoint);
          return null;
        };

    for (Future<Void> result : executor.invokeAll(Collections.nCopies(6, worker))) {
      result.get();
    }

    assertThat(readCheckpoints())
        .map(Checkpoint::generation)
        .containsExactlyInAnyOrderElementsOf(LongStream.rangeClosed(1, 6).boxed().toList());
  }

  @Test
  void backupOfNewTablesIncludesTheStoreId() throws SQLException {
    executeStatement(jdbcUrl, "DROP TABLE rangelog_groups, rangelog_checkpoints");
    store.createTables();
    executeStatement(jdbcUrl, "CREATE TABLE backup AS SELECT * FROM rangelog_groups");
    long storeId = store.readStoreId();

    executeStatement(jdbcUrl, "DELETE FROM rangelog_groups");
    assertThat(store.readStoreId()).isNotIn(0L, storeId);

    executeStatement(
        jdbcUrl, "DELETE FROM rangelog_groups; INSERT INTO rangelog_groups SELECT * FROM backup");
    assertThat(store.readStoreId()).isEqualTo(storeId);
  }

  @Test
  void createTablesStoresAnIdInTablesThatAMigrationHasCreated() throws SQLException {
    executeStatement(jdbcUrl, "DELETE FROM rangelog_groups");
    store.createTables();
    executeStatement(jdbcUrl, "CREATE TABLE backup AS SELECT * FROM rangelog_groups");
    long storeId = store.readStoreId();

    executeStatement(
        jdbcUrl, "DELETE FROM rangelog_groups; INSERT INTO rangelog_groups SELECT * FROM backup");

    assertThat(store.readStoreId()).isEqualTo(storeId);
  }

  @Test
  void errorsNameTheirCause() throws SQLException {
    assertThatThrownBy(() -> new JdbcCheckpointStore(dataSource, Duration.ZERO))
        .hasMessage("stallTimeout must be from 1 ms to 1 day, but is PT0S");
    executeStatement(jdbcUrl, "UPDATE rangelog_checkpoints SET cursor_text = 'AAAA'");
    assertThatThrownBy(() -> claimAllKeys(store)).hasMessageStartingWith("CURSOR_DAMAGED");
    executeStatement(jdbcUrl, "DROP TABLE rangelog_checkpoints");
    assertThatThrownBy(() -> claimAllKeys(store))
        .isInstanceOf(CheckpointStoreException.class)
        .hasMessageContainingAll("group 'group'", "\"rangelog_checkpoints\" does not exist");
  }

  /** Returns once the transaction has written the line "paused", and {@code pause} has paused. */
  private Future<Boolean> startPausedCommit(JdbcCheckpointStore pausedStore, OutputWriter pause)
      throws Exception {
    OutputWriter writer =
        connection -> {
          insertLine(connection, "paused");
          pause.writeOutput(connection);
        };
    Future<Boolean> commit = executor.submit(() -> commitOutput(pausedStore, writer));
    pauseStart.get();
    return commit;
  }

  private void pauseThread() {
    pauseStart.complete(null);
    pauseEnd.join();
  }

  /** Pauses while the driver sends the second statement, after the server has run the first. */
  private void pauseInsideStatementBatch(Connection connection) throws SQLException {
    int payloadBytes = 1 << 20;
    InputStream payload =
        new ByteArrayInputStream(new byte[payloadBytes]) {
          @Override
          public synchronized int read(byte[] buffer, int offset, int length) {
            if (pos >= payloadBytes / 2) {
              pauseThread();
            }
            return super.read(buffer, offset, Math.min(length, 8192));
          }
        };
    try (PreparedStatement statement =
        connection.prepareStatement("UPDATE output SET payload = ? WHERE line = 'paused'")) {
      statement.setBytes(1, new byte[1]);
      statement.addBatch();
      statement.setBinaryStream(1, payload, payloadBytes);
      statement.addBatch();
      statement.executeBatch();
    }
  }

  /** Sends one line after another while {@code isSending} holds, and then pauses. */
  private void copyLines(Connection connection, AtomicBoolean isSending) throws SQLException {
    CopyIn copy =
        connection.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY output (line) FROM STDIN");
    pauseStart.complete(null);
    for (int index = 0; isSending.get() && !pauseEnd.isDone(); index++) {
      byte[] line = (index + "\n").getBytes(StandardCharsets.UTF_8);
      copy.writeToCopy(line, 0, line.length);
      copy.flushCopy();
      LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
    }
    pauseThread();
    try {
      copy.endCopy();
    } catch (SQLException e) {
      // The driver keeps a connection locked during a COPY, which would block the rollback.
      connection.abort(Runnable::run);
      throw e;
    }
  }

  private void assertFailsAfterPause(Future<Boolean> commit) {
    pauseEnd.complete(null);
    assertThatThrownBy(commit::get).hasCauseInstanceOf(SQLException.class);
  }

  private void assertState(Checkpoint checkpoint, String... lines) throws SQLException {
    assertThat(readCheckpoints()).containsExactly(checkpoint);
    assertThat(queryColumn(jdbcUrl, "SELECT line FROM output")).containsExactly(lines);
  }

  private List<Checkpoint> readCheckpoints() {
    AtomicReference<List<Checkpoint>> result = new AtomicReference<>();
    store.updateCheckpoints(
        "topic",
        "group",
        checkpoints -> {
          result.set(checkpoints);
          return checkpoints;
        });
    return result.get();
  }

  private static boolean commitOutput(JdbcCheckpointStore target, OutputWriter writer)
      throws SQLException {
    return target.createTransaction(writer).commit("topic", "group", STORED, NEXT);
  }

  private static void claimAllKeys(JdbcCheckpointStore target) {
    target.updateCheckpoints(
        "topic", "group", stored -> List.of(new Checkpoint(2, stored.getFirst().cursor())));
  }

  private static List<Checkpoint> appendCheckpoint(List<Checkpoint> stored) {
    return Stream.concat(stored.stream(), Stream.of(createCheckpoint(stored.size() + 1L, 0)))
        .toList();
  }

  private static void insertLine(Connection connection, String line) throws SQLException {
    try (PreparedStatement statement =
        connection.prepareStatement("INSERT INTO output VALUES (?)")) {
      statement.setString(1, line);
      statement.executeUpdate();
    }
  }

  private static Checkpoint createCheckpoint(long generation, long position) {
    IntervalMap<Long> line = new IntervalMap<>();
    line.put(HashInterval.ALL, position);
    TopicCursor cursor =
        new TopicCursor(1, TopicCursor.hashTopicName("topic"), line, Timeline.INITIAL);
    return new Checkpoint(generation, Cursor.parse(CursorCodec.encode(cursor)));
  }
}
