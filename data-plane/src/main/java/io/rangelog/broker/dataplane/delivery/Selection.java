package io.rangelog.broker.dataplane.delivery;

import io.rangelog.protocol.HeaderFilter;
import io.rangelog.protocol.IntervalSet;

/**
 * Which records a subscriber gets, and in which form. Equal selections share frames.
 *
 * @param positionsOnly a frame has only an empty record at the position of the first selected one
 */
record Selection(
    IntervalSet intervals, HeaderFilter filter, boolean positionsOnly, DeliveryCodec codec) {
  /** A value of one byte is encoded in three, and takes several objects. */
  private static final int FILTER_EXPANSION_FACTOR = 32;

  static long estimateHeapBytes(HeaderFilter filter) {
    return (long) filter.toProto().getSerializedSize() * FILTER_EXPANSION_FACTOR;
  }

  Selection withIntervals(IntervalSet newIntervals) {
    return new Selection(newIntervals, filter, positionsOnly, codec);
  }
}
