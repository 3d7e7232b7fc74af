package io.rangelog.gateway.api;

import java.time.Duration;

/**
 * The bounds of what the API holds for its callers.
 *
 * @param maxClientCount bearer tokens in use at once
 * @param maxConsumerCount open consumers, idle ones included
 * @param maxUnacknowledgedBytes records of all tokens that wait for their outcome
 * @param sendTimeout how long a record waits for buffer space, and then for its acknowledgement
 */
public record ApiLimits(
    int maxClientCount, int maxConsumerCount, int maxUnacknowledgedBytes, Duration sendTimeout) {}
