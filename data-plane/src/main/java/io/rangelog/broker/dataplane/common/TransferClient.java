package io.rangelog.broker.dataplane.common;

import io.rangelog.broker.cluster.BrokerInfo;
import io.rangelog.broker.proto.TransferRequest;
import io.rangelog.broker.proto.TransferResponse;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.proto.BrokerEndpoint;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Fetches blocks and producer state from other brokers. It has its own connections, so that a large
 * response never delays replication.
 *
 * <p>A stored descriptor or a running operation keeps the address that a broker once had, so a
 * {@link BrokerEndpoint} is resolved through the registry for each request.
 */
public final class TransferClient {
  private static final long RESPONSE_TIMEOUT_NANOS = 2_000_000_000;
  private static final long SILENCE_THRESHOLD_NANOS = 300_000_000;
  private static final long IDLE_TIMEOUT_NANOS = 60_000_000_000L;

  private record WindowKey(int brokerId, boolean isRepair) {}

  /** Without {@code brokerId}, any broker at {@code address} may answer. */
  private record Target(String address, @Nullable Integer brokerId) {}

  private final DataContext context;
  private final Map<Target, Link> linksByTarget = new LinkedHashMap<>();
  private final Map<WindowKey, TransferWindow> windows = new HashMap<>();
  private final Set<String> refusingAddresses = new HashSet<>();
  private final Map<Integer, String> registeredAddressesByBrokerId = new HashMap<>();
  private final Set<Integer> downBrokerIds = new HashSet<>();
  private long nextRequestId = 1;

  public TransferClient(DataContext context) {
    this.context = context;
  }

  /** Returns whether gossip takes the broker for down, which is only a hint. */
  public boolean isDown(BrokerEndpoint broker) {
    return downBrokerIds.contains(broker.getBrokerId());
  }

  public void setBrokers(List<BrokerInfo> brokers) {
    downBrokerIds.clear();
    for (BrokerInfo broker : brokers) {
      registeredAddressesByBrokerId.put(broker.getBrokerId(), broker.endpoint().getAddress());
      if (!broker.alive()) {
        downBrokerIds.add(broker.getBrokerId());
      }
    }
  }

  /** Calls {@code callback} exactly once, never inline; after a failure, with an empty response. */
  public void send(
      String address, TransferRequest.Builder request, Consumer<TransferResponse> callback) {
    send(new Target(address, null), request, callback);
  }

  /**
   * Like the other form, but uses the present address of {@code broker}, and no other broker
   * answers.
   */
  public void send(
      BrokerEndpoint broker, TransferRequest.Builder request, Consumer<TransferResponse> callback) {
    send(resolveTarget(broker), request, callback);
  }

  private Target resolveTarget(BrokerEndpoint broker) {
    int brokerId = broker.getBrokerId();
    String address = registeredAddressesByBrokerId.getOrDefault(brokerId, broker.getAddress());
    return new Target(address, brokerId);
  }

  private void send(
      Target target, TransferRequest.Builder request, Consumer<TransferResponse> callback) {
    Link link = linksByTarget.computeIfAbsent(target, Link::new);
    if (link.callbacks.isEmpty()) {
      link.silentNanos = 0;
    }
    link.callbacks.put(nextRequestId, callback);
    link.connection.send(FrameType.TRANSFER_REQUEST, request.setRequestId(nextRequestId++).build());
  }

  /** Keys wait for a recovery, so its requests do not wait behind those of repairs. */
  public TransferWindow getWindow(BrokerEndpoint broker, boolean isRepair) {
    return windows.computeIfAbsent(
        new WindowKey(broker.getBrokerId(), isRepair), _ -> new TransferWindow());
  }

  /** Returns whether the broker sent {@code response}, even if it had nothing to return. */
  public static boolean isReply(TransferResponse response) {
    return response.getRequestId() != 0;
  }

  /** Returns whether the broker owes a response, and has sent none for an unusually long time. */
  public boolean isSilent(BrokerEndpoint broker) {
    Link link = linksByTarget.get(resolveTarget(broker));
    return link != null && !link.callbacks.isEmpty() && link.silentNanos > SILENCE_THRESHOLD_NANOS;
  }

  /**
   * Returns whether the host refused the latest connection, so that no broker ran at {@code
   * address}. A system that words this error differently gives false, like a silent host.
   */
  public boolean isRefusing(String address) {
    return refusingAddresses.contains(address);
  }

  public void onTick() {
    for (Link link : List.copyOf(linksByTarget.values())) {
      link.silentNanos += DataPlaneConfig.TICK_NANOS;
      if (link.silentNanos
          > (link.callbacks.isEmpty() ? IDLE_TIMEOUT_NANOS : RESPONSE_TIMEOUT_NANOS)) {
        link.connection.close();
        link.failRequests();
      }
    }
  }

  private final class Link implements ConnectionHandler {
    private final Target target;
    private final Connection connection;
    private final Map<Long, Consumer<TransferResponse>> callbacks = new LinkedHashMap<>();
    private long silentNanos;

    Link(Target target) {
      this.target = target;
      refusingAddresses.remove(target.address());
      Hello hello =
          target.brokerId() == null
              ? context.createHello(ConnectionKind.PEER_TRANSFER)
              : context.createHello(ConnectionKind.PEER_TRANSFER, target.brokerId());
      this.connection = context.network().connect(context.loop(), target.address(), hello, this);
    }

    @Override
    public void onFrame(FrameType type, byte[] payload) {
      if (type != FrameType.TRANSFER_RESPONSE) {
        throw new MalformedDataException("unexpected " + type + " on a transfer connection");
      }
      TransferResponse response = Messages.parse(TransferResponse.parser(), payload);
      Consumer<TransferResponse> callback = callbacks.remove(response.getRequestId());
      if (callback == null) {
        throw new MalformedDataException("unknown request ID " + response.getRequestId());
      }
      silentNanos = 0;
      callback.accept(response);
    }

    @Override
    public void onClose(Failure failure) {
      if (failure.getMessage().toLowerCase(Locale.ROOT).contains("connection refused")) {
        refusingAddresses.add(target.address());
      }
      failRequests();
    }

    private void failRequests() {
      linksByTarget.remove(target);
      callbacks.values().forEach(c -> c.accept(TransferResponse.getDefaultInstance()));
    }
  }
}
