package io.rangelog.examples.scanner;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;

/** The scans that the cluster has not yet acknowledged, in an SQLite file. Thread-safe. */
final class Outbox implements AutoCloseable {
  /**
   * A (producer ID, sequence) must name one scan forever. So AUTOINCREMENT keeps the sequences of
   * deleted rows from being reused, and a new file, which starts again at 1, gets a new ID.
   */
  private static final String SCHEMA =
      """
      PRAGMA journal_mode = WAL;
      PRAGMA synchronous = FULL;
      CREATE TABLE IF NOT EXISTS scans (
        sequence INTEGER PRIMARY KEY AUTOINCREMENT, parcel_id TEXT NOT NULL, event TEXT NOT NULL);
      CREATE TABLE IF NOT EXISTS producer AS SELECT 'scanner-' || hex(randomblob(16)) AS id;
      """;

  /** SQLite takes {@code event} from the row that has the minimum. */
  private static final String SELECT_NEXT_SCANS =
      """
      SELECT min(sequence), parcel_id, event
      FROM (SELECT * FROM scans ORDER BY sequence LIMIT 1000)
      GROUP BY parcel_id ORDER BY 1
      """;

  record Scan(long sequence, String parcelId, String event) {}

  private final Connection connection;

  Outbox(String file) throws SQLException {
    connection = DriverManager.getConnection("jdbc:sqlite:" + file);
    try (Statement statement = connection.createStatement()) {
      statement.executeUpdate(SCHEMA);
    }
  }

  synchronized String readProducerId() throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery("SELECT id FROM producer")) {
      rows.next();
      return rows.getString(1);
    }
  }

  /** Returns once the scan is on disk. */
  synchronized void insertScan(String parcelId, String event) throws SQLException {
    try (PreparedStatement statement =
        connection.prepareStatement("INSERT INTO scans (parcel_id, event) VALUES (?, ?)")) {
      statement.setString(1, parcelId);
      statement.setString(2, event);
      statement.executeUpdate();
    }
  }

  /** Returns at most one scan per parcel, so that no scan overtakes one whose send has failed. */
  synchronized List<Scan> readNextScans() throws SQLException {
    List<Scan> scans = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(SELECT_NEXT_SCANS)) {
      while (rows.next()) {
        scans.add(new Scan(rows.getLong(1), rows.getString(2), rows.getString(3)));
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
}
