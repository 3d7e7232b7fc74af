import static java.nio.charset.StandardCharsets.UTF_8;

import io.rangelog.client.*;
import java.sql.*;
import java.time.Duration;
import org.postgresql.ds.PGSimpleDataSource;

/**
 * The loop of docs/develop/sql.md. The process ends without a close at the value "poison", as after
 * an out-of-memory kill. Arguments: bootstrap, JDBC URL, milliseconds between the poll of that
 * record and the exit.
 */
public class SqlWorker {
  public static void main(String[] arguments) throws Exception {
    PGSimpleDataSource dataSource = new PGSimpleDataSource();
    dataSource.setURL(arguments[1]);
    JdbcCheckpointStore store = new JdbcCheckpointStore(dataSource);
    store.createTables();
    GroupOptions options = GroupOptions.createDefault().withCheckpointStore(store);
    GroupConsumer consumer =
        RangelogClient.connect(arguments[0]).joinGroup("charges", "billing", options);
    while (true) {
      GroupBatch batch = consumer.poll(Duration.ofSeconds(1), 16);
      for (ConsumerRecord record : batch) {
        if (new String(record.getValue(), UTF_8).equals("poison")) {
          Thread.sleep(Long.parseLong(arguments[2]));
          Runtime.getRuntime().halt(137);
        }
      }
      consumer.commit(batch, store.createTransaction(connection -> insertRows(connection, batch)));
    }
  }

  static void insertRows(Connection connection, GroupBatch batch) throws SQLException {
    try (PreparedStatement insert =
        connection.prepareStatement("INSERT INTO billed VALUES (?, ?)")) {
      for (ConsumerRecord record : batch) {
        insert.setString(1, new String(record.getKey(), UTF_8));
        insert.setString(2, new String(record.getValue(), UTF_8));
        insert.addBatch();
      }
      insert.executeBatch();
    }
  }
}
