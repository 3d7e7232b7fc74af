package io.rangelog.client;

/** The immutable result of one poll of a {@link GroupConsumer}. */
public interface GroupBatch extends Iterable<ConsumerRecord> {
  int getRecordCount();

  default boolean isEmpty() {
    return getRecordCount() == 0;
  }

  /**
   * Returns the generation of the key slice from which the batch was read, or 0 for an empty batch
   * of a worker outside the group. A later owner of a key always has a higher generation.
   */
  long getGeneration();

  /**
   * Returns the batch that ends with {@code record}, to commit only a part of this one.
   *
   * @throws IllegalArgumentException if the record is not from this batch
   */
  GroupBatch truncateAfter(ConsumerRecord record);

  /**
   * Returns an empty batch whose commit equals that of this one, and which keeps no record alive.
   */
  GroupBatch withoutRecords();
}
