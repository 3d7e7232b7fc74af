package io.rangelog.broker.cluster.link;

import io.rangelog.broker.cluster.proto.PeerFrame;
import io.rangelog.broker.cluster.proto.Sender;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.proto.BrokerIdentity;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.runtime.ConnectionHandler;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the process that runs as a broker. Only a reply on a new connection proves that: gossip may
 * be stale, and a kernel retransmits the frames of a process that has exited.
 */
public final class ProcessProbe {
  private static final long REQUEST_TIMEOUT_NANOS = 5_000_000_000L;

  private final LocalBroker local;
  private final ControlLinks links;
  private final int brokerId;
  private final Supplier<List<String>> addresses;
  private final Map<String, Sender> processesByAddress = new HashMap<>();
  private long nextRequestNanos;

  /** If several of the {@code addresses} reply, the first in the list counts. */
  public ProcessProbe(
      LocalBroker local, ControlLinks links, int brokerId, Supplier<List<String>> addresses) {
    this.local = local;
    this.links = links;
    this.brokerId = brokerId;
    this.addresses = addresses;
  }

  /** Dials each address, at most once per peer timeout. A reply replaces the previous one. */
  public void sendRequests() {
    if (brokerId == local.getBrokerId() || local.getUptimeNanos() < nextRequestNanos) {
      return;
    }
    nextRequestNanos = local.getUptimeNanos() + local.getTimeouts().peerTimeoutNanos();
    for (String address : addresses.get()) {
      FrameChannel channel = new Request(address).channel;
      channel.send(PeerFrame.getDefaultInstance());
      local.getLoop().schedule(REQUEST_TIMEOUT_NANOS, channel::close);
    }
  }

  /** Returns a process that has run since this probe was created, on a disk that is not lost. */
  public @Nullable BrokerIdentity findProcess() {
    Sender sender = findSender();
    return sender == null ? null : sender.getIdentity();
  }

  /** Returns what the process of {@link #findProcess} has said about itself. */
  public @Nullable Sender findSender() {
    return brokerId == local.getBrokerId()
        ? local.getSender()
        : addresses.get().stream()
            .map(processesByAddress::get)
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null);
  }

  private final class Request implements ConnectionHandler {
    private final String address;
    private final FrameChannel channel;

    Request(String address) {
      this.address = address;
      this.channel = new FrameChannel(local, links.createConnector(address).apply(this));
    }

    @Override
    public void onFrame(FrameType type, byte[] payload) {
      var _ = channel.parseFrame(type, payload);
      Sender sender = channel.getPeer();
      if (!local.isForeign(sender)
          && sender.getIdentity().getBrokerId() == brokerId
          && !local.getLosses().isLost(sender.getIdentity().getDiskId())) {
        processesByAddress.put(address, sender);
      }
      channel.close();
    }

    @Override
    public void onClose(Failure failure) {}
  }
}
