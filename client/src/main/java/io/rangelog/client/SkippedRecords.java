package io.rangelog.client;

/**
 * The records of one key that a group now omits. To read them, start a consumer after {@code
 * start}, with the key, {@code end} and the group's filter in its {@link ConsumerOptions}.
 *
 * @param mayIncludeCommitted true for a group with a checkpoint store, whose latest commits the
 *     cluster cannot know. The store may thus have the output of the first records.
 */
public record SkippedRecords(
    long recordCount, Cursor start, Cursor end, boolean mayIncludeCommitted) {
  public SkippedRecords(long recordCount, Cursor start, Cursor end) {
    this(recordCount, start, end, /* mayIncludeCommitted= */ false);
  }
}
