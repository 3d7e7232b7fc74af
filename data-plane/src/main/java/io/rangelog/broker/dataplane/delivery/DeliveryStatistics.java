package io.rangelog.broker.dataplane.delivery;

/**
 * The state of a broker's delivery loops.
 *
 * @param cacheHitCount how often a lagging subscription has found its next chunk in the cache
 * @param cacheMissCount the chunks that have been read into the cache
 */
public record DeliveryStatistics(
    boolean saturated,
    long laggingSubscriptionCount,
    long subscribedIntervalCount,
    long cacheBytes,
    long cacheHitCount,
    long cacheMissCount) {}
