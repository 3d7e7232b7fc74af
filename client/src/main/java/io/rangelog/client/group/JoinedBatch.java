package io.rangelog.client.group;

import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.GroupBatch;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * A batch of a group over several topics.
 *
 * @param parts one for each topic. Only the one at {@code recordsIndex} may have records.
 */
record JoinedBatch(List<WorkerBatch> parts, int recordsIndex) implements GroupBatch {
  /** Returns the part of each topic. */
  static List<WorkerBatch> listParts(GroupBatch batch) {
    if (batch instanceof JoinedBatch joined) {
      return joined.parts();
    }
    if (batch instanceof WorkerBatch workerBatch) {
      return List.of(workerBatch);
    }
    throw new IllegalArgumentException("the batch was not returned by a group consumer");
  }

  @Override
  public Iterator<ConsumerRecord> iterator() {
    return parts.get(recordsIndex).iterator();
  }

  @Override
  public int getRecordCount() {
    return parts.get(recordsIndex).getRecordCount();
  }

  @Override
  public long getGeneration() {
    return parts.get(recordsIndex).getGeneration();
  }

  @Override
  public GroupBatch truncateAfter(ConsumerRecord record) {
    List<WorkerBatch> truncated = new ArrayList<>(parts);
    truncated.set(recordsIndex, parts.get(recordsIndex).truncateAfter(record));
    return new JoinedBatch(truncated, recordsIndex);
  }

  @Override
  public GroupBatch withoutRecords() {
    return new JoinedBatch(parts.stream().map(WorkerBatch::withoutRecords).toList(), recordsIndex);
  }
}
