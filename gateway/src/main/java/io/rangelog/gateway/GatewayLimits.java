package io.rangelog.gateway;

import io.rangelog.gateway.api.ApiLimits;
import io.rangelog.gateway.http.HttpLimits;
import io.rangelog.runtime.MemoryBudgets;
import io.rangelog.runtime.SharedHeapBudget;
import java.time.Duration;

/**
 * The resources from which all limits of a gateway follow.
 *
 * <p>Of 16 shares of the heap, request heads, request bodies and unsent responses get one each,
 * encoding two, prefetched records and the state of their consumers five, and produce requests six.
 *
 * @param heapBytes the gateway's part of the broker's heap
 * @param socketCount the socket budget of the whole process
 */
public record GatewayLimits(long heapBytes, int socketCount, SharedHeapBudget sharedHeap) {
  private static final int SHARE_COUNT = 16;
  private static final int MAX_BODY_BYTES = 8 << 20;
  private static final int HEAP_BYTES_PER_CONNECTION = 192 << 10;

  /** In a cluster of three gateways, each has both ends of a token's nine native connections. */
  private static final int SOCKETS_PER_CLIENT = 18;

  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration SEND_TIMEOUT = Duration.ofSeconds(30);

  public static GatewayLimits createWithin(MemoryBudgets memory, int socketCount) {
    return new GatewayLimits(memory.getGatewayBytes(), socketCount, memory.sharedHeap());
  }

  public HttpLimits createHttpLimits() {
    int connectionCount = Math.min(computeMaxConnectionCount(), socketCount / 4);
    return new HttpLimits(
        connectionCount,
        connectionCount * 3 / 4,
        MAX_BODY_BYTES,
        Math.max(MAX_BODY_BYTES, heapBytes / SHARE_COUNT),
        IDLE_TIMEOUT,
        sharedHeap);
  }

  public ApiLimits createApiLimits() {
    long shareBytes = heapBytes / SHARE_COUNT;
    // A worker has a second connection for its heartbeats.
    int consumerCount = computeMaxConnectionCount() / 2;
    return new ApiLimits(
        Math.clamp(socketCount / SOCKETS_PER_CLIENT, 1, consumerCount / 2),
        consumerCount,
        /* maxPrefetchedBytes= */ 5 * shareBytes,
        // A poll may find twice the records that it has waited for.
        /* maxEncodingBytes= */ Math.clamp(shareBytes, 1, 1 << 30),
        /* maxProduceBytes= */ 6 * shareBytes,
        SEND_TIMEOUT,
        sharedHeap);
  }

  private int computeMaxConnectionCount() {
    return Math.clamp(heapBytes / HEAP_BYTES_PER_CONNECTION, 64, 1 << 15);
  }
}
