package io.rangelog.client.produce;

import io.rangelog.protocol.SpanSet;

/**
 * The result of {@link SequenceAccess#lookUpSequences}.
 *
 * @param spans are all stored or reported
 * @param startSequence below which the lookup has not read all spans
 * @param staleFloor below which the brokers may have dropped spans
 * @param isComplete whether the leaders of all keys have answered
 */
public record StoredSequences(
    SpanSet spans, long startSequence, long staleFloor, boolean isComplete) {
  /** Returns the union with a page that ends at or below {@link #startSequence}. */
  public StoredSequences addEarlierPage(StoredSequences page) {
    SpanSet union = new SpanSet(spans);
    union.addAll(page.spans);
    return new StoredSequences(
        union,
        page.startSequence,
        Math.max(staleFloor, page.staleFloor),
        isComplete && page.isComplete);
  }
}
