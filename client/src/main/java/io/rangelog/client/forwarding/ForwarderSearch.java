package io.rangelog.client.forwarding;

import io.rangelog.client.common.LoopContext;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.proto.ChannelOpen;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Probes several forwarders at once for one that reaches a leader. A produce connection can try
 * only one at a time, which in a large cluster outlasts the send timeout.
 */
final class ForwarderSearch {
  /** 2 s after the first attempt through a forwarder, a failed leader has usually been replaced. */
  private static final int START_TICK_COUNT = 16;

  /** A direct attempt and one through a forwarder take this long. */
  private static final int ROUND_TICK_COUNT = 14;

  private static final int PROBES_PER_ROUND = 16;

  private final LoopContext context;
  private final ForwarderLinks links;
  private final String leaderAddress;
  private final Set<String> probedAddresses = new HashSet<>();
  private final List<Connection> probes = new ArrayList<>();
  private @Nullable String foundAddress;
  private int tickCount;

  ForwarderSearch(LoopContext context, ForwarderLinks links, String leaderAddress) {
    this.context = context;
    this.links = links;
    this.leaderAddress = leaderAddress;
  }

  /** With the client's own ID, a probe would supersede its current connection. */
  static Hello createProbeHello(LoopContext context) {
    return Hello.newBuilder()
        .setKind(ConnectionKind.CLIENT_PRODUCE)
        .setClientId(context.loop().getRandom().nextLong())
        .build();
  }

  /** Counts one tick in which a connection to the leader has waited for its handshake. */
  void onHandshakeTick() {
    if (++tickCount < START_TICK_COUNT || (tickCount - START_TICK_COUNT) % ROUND_TICK_COUNT != 0) {
      return;
    }
    closeProbes();
    probedAddresses.add(leaderAddress);
    for (int index = 0; index < PROBES_PER_ROUND; index++) {
      String address = context.brokers().selectAddress(probedAddresses);
      if (!probedAddresses.add(address)) {
        probedAddresses.clear();
        return;
      }
      probes.add(
          links
              .getOrConnect(address)
              .connectChannel(
                  ChannelOpen.newBuilder()
                      .setLeaderAddress(leaderAddress)
                      .setHello(createProbeHello(context))
                      .setAllowsRelay(true)
                      .build(),
                  new ProbeHandler(address)));
    }
  }

  boolean hasFoundLink() {
    return foundAddress != null;
  }

  /** Returns the link through which a probe has reached the leader since the last call, if any. */
  @Nullable ForwarderLink takeFoundLink() {
    String address = foundAddress;
    foundAddress = null;
    return address == null ? null : links.getOrConnect(address);
  }

  void reset() {
    closeProbes();
    probedAddresses.clear();
    foundAddress = null;
    tickCount = 0;
  }

  private void closeProbes() {
    probes.forEach(Connection::close);
    probes.clear();
  }

  private final class ProbeHandler implements ConnectionHandler {
    private final String forwarderAddress;

    ProbeHandler(String forwarderAddress) {
      this.forwarderAddress = forwarderAddress;
    }

    @Override
    public void onOpen() {
      foundAddress = forwarderAddress;
      closeProbes();
    }

    @Override
    public void onFrame(FrameType type, byte[] payload) {}

    @Override
    public void onClose(Failure failure) {}
  }
}
