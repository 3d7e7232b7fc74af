/**
 * Pushes committed records to subscribers, on delivery loops that share only immutable {@link
 * io.rangelog.broker.dataplane.delivery.StreamView}s and the storage's tail cache with the data
 * loop. The delivery loops also share one {@link io.rangelog.broker.dataplane.delivery.ChunkCache}.
 *
 * <p>A subscription advances only through positions that a view proves the stream owned and whose
 * blocks the replica holds (I3, I7).
 */
package io.rangelog.broker.dataplane.delivery;
