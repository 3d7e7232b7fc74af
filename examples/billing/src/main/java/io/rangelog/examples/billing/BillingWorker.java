package io.rangelog.examples.billing;

import com.zaxxer.hikari.HikariDataSource;
import io.rangelog.client.CheckpointStoreException;
import io.rangelog.client.DataLostException;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.GroupBatch;
import io.rangelog.client.GroupConsumer;
import io.rangelog.client.GroupOptions;
import io.rangelog.client.JdbcCheckpointStore;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.RangelogException;
import java.sql.SQLException;
import java.time.Duration;
import javax.sql.DataSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adds each record of the topic "charges" to its account's total, exactly once. */
public final class BillingWorker {
  private static final Logger LOG = LoggerFactory.getLogger(BillingWorker.class);
  private static final int MAX_BATCH_RECORD_COUNT = 1000;
  private static final long RETRY_DELAY_MILLIS = 500;

  private BillingWorker() {}

  public static void main(String[] arguments) throws SQLException, InterruptedException {
    if (arguments.length != 2) {
      System.err.println("Usage: java -jar billing.jar BOOTSTRAP JDBC_URL");
      System.exit(2);
    }
    try (HikariDataSource pool = createPool(arguments[1])) {
      runWorker(arguments[0], pool);
    }
  }

  static HikariDataSource createPool(String jdbcUrl) {
    HikariDataSource pool = new HikariDataSource();
    pool.setJdbcUrl(jdbcUrl);
    pool.setMaximumPoolSize(2);
    return pool;
  }

  /** Runs until SIGTERM. The worker may be killed at any point. */
  static void runWorker(String bootstrap, DataSource dataSource)
      throws SQLException, InterruptedException {
    JdbcCheckpointStore store = new JdbcCheckpointStore(dataSource);
    store.createTables();
    GroupOptions options = GroupOptions.createDefault().withCheckpointStore(store);
    try (RangelogClient client = RangelogClient.connect(bootstrap);
        GroupConsumer consumer = client.joinGroup("charges", "billing", options)) {
      // On SIGTERM, the other workers get the keys at once instead of after the session timeout.
      Runtime.getRuntime().addShutdownHook(new Thread(consumer::close));
      while (true) {
        processBatch(consumer, store);
      }
    } catch (RangelogException e) {
      if (e.getCode() != ErrorCode.CLOSED) {
        throw e;
      }
    }
  }

  /** Whatever the outcome, the next poll resumes at the checkpoint that the database holds. */
  private static void processBatch(GroupConsumer consumer, JdbcCheckpointStore store)
      throws InterruptedException {
    try {
      GroupBatch batch = consumer.poll(Duration.ofSeconds(1), MAX_BATCH_RECORD_COUNT);
      boolean isCommitted =
          consumer.commit(
              batch, store.createTransaction(connection -> Ledger.writeBatch(connection, batch)));
      if (!isCommitted) {
        LOG.warn("Discarded an outdated batch of {} records", batch.getRecordCount());
      }
    } catch (DataLostException e) {
      LOG.error("Continuing after charges that may be lost: {}", e.getMessage());
    } catch (SQLException | CheckpointStoreException e) {
      LOG.warn("Retrying after a database failure: {}", e.getMessage());
      Thread.sleep(RETRY_DELAY_MILLIS);
    }
  }
}
