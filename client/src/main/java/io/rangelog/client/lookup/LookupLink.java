package io.rangelog.client.lookup;

import io.rangelog.client.common.LoopContext;
import io.rangelog.client.common.Ticker;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.Limits;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.WireVersion;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.protocol.proto.LookupRequest;
import io.rangelog.protocol.proto.LookupResponse;
import io.rangelog.protocol.proto.StatusCode;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;

/** A lookup connection to one broker, which is closed when it is silent or idle. */
final class LookupLink implements ConnectionHandler {
  private static final long IDLE_TIMEOUT_NANOS = 60_000_000_000L;

  private static final Hello HELLO =
      Hello.newBuilder()
          .setKind(ConnectionKind.CLIENT_LOOKUP)
          .setMinVersion(WireVersion.V0_5)
          .build();

  /**
   * One request. Exactly one of its callbacks runs, unless it is cancelled or the client closed.
   */
  interface Call {
    boolean isCancelled();

    /** Is called once, when the request leaves the queue. */
    LookupRequest.Builder startRequest();

    /** Throws {@link MalformedDataException} if {@code response} does not answer the request. */
    void onResponse(LookupResponse response);

    void onFailure(Failure failure);
  }

  private final LoopContext context;
  private final Consumer<Boolean> stateListener;
  private final Connection connection;
  private final Queue<Call> unsentCalls = new ArrayDeque<>();
  private final Map<Long, Call> callsByRequestId = new LinkedHashMap<>();
  private long nextRequestId = 1;
  private long lastSendNanos;
  private int silentTickCount;
  private int idleTickCount;
  private boolean open;
  private boolean closed;

  /** {@code stateListener} gets true when the connection opens, and false when it fails. */
  LookupLink(LoopContext context, String address, Consumer<Boolean> stateListener) {
    this.stateListener = stateListener;
    this.context = context;
    this.lastSendNanos = context.loop().getMonotonicNanos();
    this.connection = context.network().connect(context.loop(), address, HELLO, this);
  }

  boolean isClosed() {
    return closed;
  }

  long getLastSendNanos() {
    return lastSendNanos;
  }

  void submitCall(Call call) {
    idleTickCount = 0;
    unsentCalls.add(call);
    sendCalls();
  }

  void onTick() {
    unsentCalls.removeIf(Call::isCancelled);
    if (open && callsByRequestId.isEmpty()) {
      silentTickCount = 0;
      if (++idleTickCount * Ticker.INTERVAL_NANOS >= IDLE_TIMEOUT_NANOS) {
        close();
      }
    } else if (context.exceedsSilenceTimeout(++silentTickCount, open)) {
      connection.close();
      onClose(
          Failure.newBuilder()
              .setCode(StatusCode.UNAVAILABLE)
              .setMessage("silent for " + context.config().silenceTimeout().toMillis() + " ms")
              .build());
    } else if (open && silentTickCount > 1) {
      // The broker returns it, which tells a slow search from a lost connection.
      connection.send(FrameType.HEARTBEAT, new byte[0]);
    }
  }

  void close() {
    closed = true;
    connection.close();
  }

  @Override
  public void onOpen() {
    open = true;
    stateListener.accept(true);
    silentTickCount = 0;
    sendCalls();
  }

  @Override
  public void onFrame(FrameType type, byte[] payload) {
    silentTickCount = 0;
    switch (type) {
      case HEARTBEAT -> {}
      case LOOKUP_RESPONSE -> onResponse(Messages.parse(LookupResponse.parser(), payload));
      default -> throw new MalformedDataException("unexpected " + type + " on a lookup connection");
    }
  }

  @Override
  public void onPartialFrame() {
    silentTickCount = 0;
  }

  @Override
  public void onClose(Failure failure) {
    closed = true;
    stateListener.accept(false);
    List<Call> calls = new ArrayList<>(callsByRequestId.values());
    calls.addAll(unsentCalls);
    callsByRequestId.clear();
    unsentCalls.clear();
    calls.forEach(call -> call.onFailure(failure));
  }

  private void onResponse(LookupResponse response) {
    Call call = callsByRequestId.get(response.getRequestId());
    if (call == null) {
      throw new MalformedDataException("no lookup has the request ID " + response.getRequestId());
    }
    // A malformed response leaves the call for onClose.
    call.onResponse(response);
    callsByRequestId.remove(response.getRequestId());
    sendCalls();
  }

  private void sendCalls() {
    while (open
        && !unsentCalls.isEmpty()
        && callsByRequestId.size() < Limits.MAX_LOOKUPS_PER_CONNECTION) {
      Call call = unsentCalls.remove();
      if (!call.isCancelled()) {
        lastSendNanos = context.loop().getMonotonicNanos();
        callsByRequestId.put(nextRequestId, call);
        connection.send(
            FrameType.LOOKUP_REQUEST, call.startRequest().setRequestId(nextRequestId++).build());
      }
    }
  }
}
