package io.rangelog.examples.scanner;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** The scans that the cluster has not yet acknowledged, in an SQLite file. Thread-safe. */
final class Outbox implements AutoCloseable {
  /**
   * A (producer ID, sequence) must name one scan forever. AUTOINCREMENT keeps the sequences of
   * deleted rows from being reused, but a new or restored file repeats them. So each process stores
   * its scans with a new ID.
   */
  private static final String SCHEMA =
      """
      PRAGMA journal_mode = WAL;
      PRAGMA synchronous = FULL;
      CREATE TABLE IF NOT EXISTS scans (
        sequence INTEGER PRIMARY KEY AUTOINCREMENT, parcel_id TEXT NOT NULL, event TEXT NOT NULL,
        producer_id TEXT NOT NULL);
      """;

  /** Until release 0.3.0, the table "producer" had one ID for all scans. */
  private static final String MIGRATE_PRODUCER_ID =
      """
      BEGIN;
      ALTER TABLE scans ADD COLUMN producer_id TEXT;
      UPDATE scans SET producer_id = (SELECT id FROM producer);
      DROP TABLE producer;
      COMMIT;
      """;

  /** SQLite takes the other columns from the row that has the minimum. */
  private static final String SELECT_NEXT_SCANS =
      """
      SELECT min(sequence), parcel_id, event
      FROM (SELECT * FROM scans ORDER BY sequence LIMIT 1000)
      GROUP BY parcel_id HAVING producer_id = ? ORDER BY 1
      """;

  record Scan(long sequence, String parcelId, String event) {}

  private final Connection connection;
  private final String newScanProducerId = "scanner-" + UUID.randomUUID();

  Outbox(String file) throws SQLException {
    connection = DriverManager.getConnection("jdbc:sqlite:" + file);
    try (Statement statement = connection.createStatement()) {
      statement.executeUpdate(SCHEMA);
      if (queryText("SELECT name FROM sqlite_schema WHERE name = 'producer'").isPresent()) {
        statement.executeUpdate(MIGRATE_PRODUCER_ID);
      }
    }
  }

  /** Returns the producer ID of the oldest scan, unless the outbox is empty. */
  synchronized Optional<String> findNextProducerId() throws SQLException {
    return queryText("SELECT producer_id FROM scans ORDER BY sequence LIMIT 1");
  }

  /** Returns once the scan is on disk. */
  synchronized void insertScan(String parcelId, String event) throws SQLException {
    try (PreparedStatement statement =
        connection.prepareStatement(
            "INSERT INTO scans (parcel_id, event, producer_id) VALUES (?, ?, ?)")) {
      statement.setString(1, parcelId);
      statement.setString(2, event);
      statement.setString(3, newScanProducerId);
      statement.executeUpdate();
    }
  }

  /** Returns at most one scan per parcel, so that no scan overtakes one whose send has failed. */
  synchronized List<Scan> readNextScans(String producerId) throws SQLException {
    List<Scan> scans = new ArrayList<>();
    try (PreparedStatement statement = connection.prepareStatement(SELECT_NEXT_SCANS)) {
      statement.setString(1, producerId);
      try (ResultSet rows = statement.executeQuery()) {
        while (rows.next()) {
          scans.add(new Scan(rows.getLong(1), rows.getString(2), rows.getString(3)));
        }
      }
    }
    return scans;
  }

  synchronized void deleteScans(List<Scan> scans) throws SQLException {
    try (PreparedStatement statement =
        connection.prepareStatement(
            "DELETE FROM scans WHERE sequence IN (SELECT value FROM json_each(?))")) {
      statement.setString(1, scans.stream().map(Scan::sequence).toList().toString());
      statement.executeUpdate();
    }
  }

  @Override
  public synchronized void close() throws SQLException {
    connection.close();
  }

  private Optional<String> queryText(String query) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(query)) {
      return rows.next() ? Optional.of(rows.getString(1)) : Optional.empty();
    }
  }
}
