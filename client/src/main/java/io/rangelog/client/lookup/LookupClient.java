package io.rangelog.client.lookup;

import com.google.protobuf.ByteString;
import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.common.LoopContext;
import io.rangelog.client.common.Ticker;
import io.rangelog.client.control.ControlClient;
import io.rangelog.client.produce.BarrierRequester;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The lookups of one client, and the connections and metadata that they share. On one loop. */
public final class LookupClient {
  /** A hung store keeps the request slots of a link, so local runs have a link of their own. */
  private record LinkKey(String address, boolean readsArchive) {}

  private final LoopContext context;
  private final LookupMetadata metadata;
  private final Map<LinkKey, LookupLink> links = new LinkedHashMap<>();

  /** The brokers whose latest connection has failed. */
  private final Set<String> unreachableAddresses = new HashSet<>();

  private final ForwardedBarriers forwardedBarriers;
  private final Set<KeyLookup> lookups = new LinkedHashSet<>();
  private final Ticker.Listener tickListener = this::onTick;

  public LookupClient(LoopContext context, ControlClient control, BarrierRequester barriers) {
    this.forwardedBarriers = new ForwardedBarriers(barriers);
    this.context = context;
    this.metadata = new LookupMetadata(context.loop(), control);
  }

  /** Completes {@code future}, unless this client is closed first. */
  public void startLookup(
      String topicName, ByteString key, CompletableFuture<Optional<ConsumerRecord>> future) {
    KeyLookup lookup = new KeyLookup(this, topicName, key, future);
    lookups.add(lookup);
    context.ticker().addListener(tickListener);
    lookup.advance();
  }

  public void close() {
    context.ticker().removeListener(tickListener);
    links.values().forEach(LookupLink::close);
    links.clear();
    lookups.clear();
  }

  LoopContext getContext() {
    return context;
  }

  LookupMetadata getMetadata() {
    return metadata;
  }

  LookupLink getOrConnect(String address, boolean readsArchive) {
    LinkKey key = new LinkKey(address, readsArchive);
    LookupLink link = links.get(key);
    if (link == null || link.isClosed()) {
      link = new LookupLink(context, address, isOpen -> setReachable(address, isOpen));
      links.put(key, link);
    }
    return link;
  }

  ForwardedBarriers getForwardedBarriers() {
    return forwardedBarriers;
  }

  boolean isUnreachable(String address) {
    return unreachableAddresses.contains(address);
  }

  void removeLookup(KeyLookup lookup) {
    lookups.remove(lookup);
  }

  private void setReachable(String address, boolean isReachable) {
    if (isReachable) {
      unreachableAddresses.remove(address);
    } else {
      unreachableAddresses.add(address);
    }
  }

  private void onTick() {
    metadata.removeExpiredPages();
    List.copyOf(links.values()).forEach(LookupLink::onTick);
    links.values().removeIf(LookupLink::isClosed);
    List.copyOf(lookups).forEach(KeyLookup::onTick);
    if (lookups.isEmpty() && links.isEmpty()) {
      unreachableAddresses.clear();
      context.ticker().removeListener(tickListener);
    }
  }
}
