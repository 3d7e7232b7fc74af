package io.rangelog.broker.cluster.routing;

import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/**
 * Limits how often a broker repeats one route lookup. While keys have no leader, all their clients
 * poll the coordinator, which must meanwhile recover them. A lookup is forwarded at once, and its
 * repetitions within an interval share one request at that interval's end. Every answer is thus
 * computed after its request arrived.
 */
final class LookupCoalescer {
  /** Limits each distinct lookup to about 700 per second in the whole cluster. */
  private static final long INTERVAL_NANOS_PER_BROKER = 1_500_000;

  private static final long MAX_INTERVAL_NANOS = 200_000_000;

  // Lookups beyond these limits are forwarded one by one.
  private static final int MAX_ENTRY_COUNT = 4096;
  private static final int MAX_LOOKUP_BYTES = 1 << 10;

  private final EventLoop loop;
  private final IntSupplier brokerCount;
  private final BiConsumer<ControlRequest, Consumer<ControlResponse>> forwarder;
  private final Map<ControlRequest, List<Consumer<ControlResponse>>> respondersByLookup =
      new HashMap<>();

  /** The recent lookups plus their waiting repetitions. */
  private int entryCount;

  LookupCoalescer(
      EventLoop loop,
      IntSupplier brokerCount,
      BiConsumer<ControlRequest, Consumer<ControlResponse>> forwarder) {
    this.loop = loop;
    this.brokerCount = brokerCount;
    this.forwarder = forwarder;
  }

  /** Calls {@code responder} exactly once, possibly inline. */
  void submitLookup(ControlRequest request, Consumer<ControlResponse> responder) {
    if (entryCount >= MAX_ENTRY_COUNT || request.getSerializedSize() > MAX_LOOKUP_BYTES) {
      forwarder.accept(request, responder);
      return;
    }
    ControlRequest lookup = request.toBuilder().clearRequestId().clearIdempotencyKey().build();
    List<Consumer<ControlResponse>> responders = respondersByLookup.get(lookup);
    if (responders == null) {
      forwardLookup(lookup, responder);
    } else {
      responders.add(responder);
      entryCount++;
    }
  }

  private void forwardLookup(ControlRequest lookup, Consumer<ControlResponse> responder) {
    List<Consumer<ControlResponse>> responders = new ArrayList<>();
    respondersByLookup.put(lookup, responders);
    entryCount++;
    loop.schedule(
        Math.min(MAX_INTERVAL_NANOS, brokerCount.getAsInt() * INTERVAL_NANOS_PER_BROKER),
        () -> {
          respondersByLookup.remove(lookup);
          entryCount -= 1 + responders.size();
          if (!responders.isEmpty()) {
            forwardLookup(lookup, response -> responders.forEach(each -> each.accept(response)));
          }
        });
    forwarder.accept(lookup, responder);
  }
}
