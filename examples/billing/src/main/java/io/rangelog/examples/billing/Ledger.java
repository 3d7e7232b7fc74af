package io.rangelog.examples.billing;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.GroupBatch;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.time.ZoneOffset;
import java.util.List;

/** Writes charges. A record's key is the account, and its value is an amount in cents. */
final class Ledger {
  private static final String ADD_CHARGE =
      """
      INSERT INTO account_totals VALUES (convert_from(?, 'UTF8'), ?, 1)
      ON CONFLICT (account) DO UPDATE
      SET total_cents = account_totals.total_cents + excluded.total_cents,
          charge_count = account_totals.charge_count + 1
      """;
  private static final String INSERT_DEAD_LETTER = "INSERT INTO dead_letters VALUES (?, ?, ?, ?)";

  private Ledger() {}

  static void writeBatch(Connection connection, GroupBatch batch) throws SQLException {
    writeRecords(connection, EventIds.selectNewRecords(connection, batch));
  }

  /** Bisects a list that fails, until each bad record is isolated and becomes a dead letter. */
  private static void writeRecords(Connection connection, List<ConsumerRecord> records)
      throws SQLException {
    Savepoint savepoint = connection.setSavepoint();
    try {
      addCharges(connection, records);
    } catch (SQLException | NumberFormatException failure) {
      if (failure instanceof SQLException sqlFailure && !isDataError(sqlFailure)) {
        throw sqlFailure;
      }
      connection.rollback(savepoint);
      if (records.size() == 1) {
        insertDeadLetter(connection, records.get(0), failure); // To skip it, remove this call.
      } else {
        writeRecords(connection, records.subList(0, records.size() / 2));
        writeRecords(connection, records.subList(records.size() / 2, records.size()));
      }
    }
    connection.releaseSavepoint(savepoint);
  }

  /**
   * SQLSTATE classes 22 and 23 are invalid data and constraint violations, which no retry fixes.
   * Class 21 arises if the driver merges two charges of one account into one statement.
   */
  private static boolean isDataError(SQLException failure) {
    String state = String.valueOf(failure.getSQLState());
    return state.startsWith("21") || state.startsWith("22") || state.startsWith("23");
  }

  private static void addCharges(Connection connection, List<ConsumerRecord> records)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(ADD_CHARGE)) {
      for (ConsumerRecord record : records) {
        statement.setBytes(1, record.getKey());
        statement.setLong(2, Long.parseLong(new String(record.getValue(), UTF_8)));
        statement.addBatch();
      }
      statement.executeBatch();
    }
  }

  private static void insertDeadLetter(
      Connection connection, ConsumerRecord record, Exception failure) throws SQLException {
    Throwable reason = failure.getCause() == null ? failure : failure.getCause();
    try (PreparedStatement statement = connection.prepareStatement(INSERT_DEAD_LETTER)) {
      statement.setBytes(1, record.getKey());
      statement.setBytes(2, record.getValue());
      statement.setObject(3, record.getAppendTime().atOffset(ZoneOffset.UTC));
      // The message can quote the record, and only printable ASCII is valid in every database.
      statement.setString(4, reason.toString().replaceAll("[^ -~]", "?"));
      statement.executeUpdate();
    }
  }
}
