package io.rangelog.examples.billing;

import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.Header;
import io.rangelog.client.RangelogException;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Recognizes resent charges by their header "event-id". A restore of the cluster can lose a charge
 * that is already billed. Its resend is then a new record, so the checkpoint does not cover it.
 */
final class EventIds {
  private static final String INSERT_IDS =
      "INSERT INTO event_ids SELECT unnest(?::bytea[]) ON CONFLICT DO NOTHING RETURNING id";

  private EventIds() {}

  /** Stores the IDs of {@code records}, and returns the records whose ID is new or absent. */
  static List<ConsumerRecord> selectNewRecords(
      Connection connection, Iterable<ConsumerRecord> records) throws SQLException {
    List<byte[]> ids = new ArrayList<>();
    records.forEach(record -> findId(record).ifPresent(ids::add));
    Set<ByteBuffer> newIds = ids.isEmpty() ? new HashSet<>() : insertIds(connection, ids);
    List<ConsumerRecord> newRecords = new ArrayList<>();
    for (ConsumerRecord record : records) {
      if (findId(record).map(ByteBuffer::wrap).map(newIds::remove).orElse(true)) {
        newRecords.add(record);
      }
    }
    return newRecords;
  }

  /** Returns those of {@code ids} that the table did not have. */
  private static Set<ByteBuffer> insertIds(Connection connection, List<byte[]> ids)
      throws SQLException {
    Set<ByteBuffer> newIds = new HashSet<>();
    try (PreparedStatement statement = connection.prepareStatement(INSERT_IDS)) {
      statement.setArray(1, connection.createArrayOf("bytea", ids.toArray(byte[][]::new)));
      try (ResultSet rows = statement.executeQuery()) {
        while (rows.next()) {
          newIds.add(ByteBuffer.wrap(rows.getBytes(1)));
        }
      }
    }
    return newIds;
  }

  /** An empty ID counts as absent, because it would make all such records equal. */
  private static Optional<byte[]> findId(ConsumerRecord record) {
    try {
      return record.getHeaders().stream()
          .filter(header -> header.getName().equals("event-id"))
          .map(Header::getValue)
          .findFirst()
          .filter(id -> id.length > 0);
    } catch (RangelogException malformedHeaders) {
      return Optional.empty();
    }
  }
}
