package io.rangelog.gateway.http;

import io.rangelog.runtime.SharedHeapBudget;
import java.time.Duration;

/**
 * The bounds of a server.
 *
 * @param maxBodyBytes of one request
 * @param maxBufferedBytes of all request bodies together, and again of all unsent responses
 * @param idleTimeout how long the server waits for a peer to send or to accept any byte
 */
public record HttpLimits(
    int maxConnectionCount,
    int maxConnectionCountPerAddress,
    int maxBodyBytes,
    long maxBufferedBytes,
    Duration idleTimeout,
    SharedHeapBudget sharedHeap) {}
