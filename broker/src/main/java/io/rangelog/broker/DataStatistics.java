package io.rangelog.broker;

import io.rangelog.broker.dataplane.delivery.DeliveryStatistics;
import io.rangelog.broker.dataplane.forwarding.ForwardingStatistics;
import io.rangelog.protocol.proto.DiskSpace;

/**
 * The counters of one broker's data plane since its start, and its present state.
 *
 * @param appendedRecordCount as a leader, committed or not
 * @param appendedBytes of blocks, as a leader or follower
 * @param uncommittedBytes of the blocks that wait for a majority
 * @param activeStreamCount the open streams that it leads or follows
 * @param storedStreamCount all streams of which it has a copy
 * @param writeDelayNanos the mean time for a write to become durable, over the last second
 */
public record DataStatistics(
    long appendedRecordCount,
    long appendedBytes,
    long deliveredBytes,
    long uncommittedBytes,
    long unsyncedBytes,
    int ledStreamCount,
    long activeStreamCount,
    int storedStreamCount,
    long producerIdCount,
    boolean admitsProducerIds,
    long writeDelayNanos,
    DiskSpace diskSpace,
    DeliveryStatistics delivery,
    ForwardingStatistics forwarding) {}
