package io.rangelog.client;

/**
 * The records of one key that a group now omits. To read them, start a consumer after {@code
 * start}, with the key, {@code end} and the group's filter in its {@link ConsumerOptions}.
 */
public record SkippedRecords(long recordCount, Cursor start, Cursor end) {}
