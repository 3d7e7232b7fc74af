package io.rangelog.gateway.api;

import java.time.Duration;

/**
 * The bounds of what the API holds for its callers.
 *
 * @param maxClientCount bearer tokens in use at once
 * @param maxRequestCount running requests, which leave connections to the routes of the process
 * @param maxConsumerCount open consumers, idle ones included
 * @param maxPrefetchedBytes of the consumers that wait for their callers, and again of such workers
 * @param maxUnacknowledgedBytes records of all tokens that wait for their outcome
 * @param sendTimeout how long a record waits for buffer space, and then for its acknowledgement
 */
public record ApiLimits(
    int maxClientCount,
    int maxRequestCount,
    int maxConsumerCount,
    long maxPrefetchedBytes,
    int maxUnacknowledgedBytes,
    Duration sendTimeout) {}
