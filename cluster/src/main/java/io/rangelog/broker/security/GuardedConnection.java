package io.rangelog.broker.security;

import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.ProduceRequest;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.IntervalPosition;
import io.rangelog.protocol.proto.Redirect;
import io.rangelog.protocol.proto.StatusCode;
import io.rangelog.protocol.proto.Subscribe;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.SharedBuffer;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sits between an authenticated client's connection and its handler. It checks subscriptions, and
 * closes the connection when its token changes.
 */
final class GuardedConnection implements Connection, ConnectionHandler {
  private static final long MIN_RECHECK_DELAY_NANOS = 1_000_000;

  /** The delay doubles up to this, so a subscription waits for its stream for 255 ms in total. */
  private static final long MAX_RECHECK_DELAY_NANOS = 128_000_000;

  private final AccessControl control;
  private final String tokenHash;
  private final Grant grant;
  private final EventLoop loop;
  private final Connection connection;

  /** Null once the connection is closed. */
  private @Nullable ConnectionHandler handler;

  /** That of the latest produce request or subscription. */
  private TokenTraffic.@Nullable Meter meter;

  private boolean closed;

  GuardedConnection(
      AccessControl control, String tokenHash, Grant grant, EventLoop loop, Connection connection) {
    this.control = control;
    this.tokenHash = tokenHash;
    this.grant = grant;
    this.loop = loop;
    this.connection = connection;
  }

  void startHandler(Function<Connection, ConnectionHandler> handlerFactory) {
    ConnectionHandler createdHandler = handlerFactory.apply(this);
    handler = closed ? null : createdHandler;
  }

  /** Any thread may call this. */
  void closeIfGrantChanged(TokenTable tokens) {
    if (!grant.equals(tokens.findGrant(tokenHash))) {
      loop.execute(() -> abort("token '" + grant.name() + "' has changed"));
    }
  }

  @Override
  public void onOpen() {
    if (handler != null) {
      handler.onOpen();
    }
  }

  @Override
  public void onFrame(FrameType type, byte[] payload) {
    if (type == FrameType.SUBSCRIBE) {
      checkSubscription(payload, MIN_RECHECK_DELAY_NANOS);
    } else {
      if (type == FrameType.PRODUCE) {
        selectProduceMeter(payload);
      }
      Objects.requireNonNull(handler).onFrame(type, payload);
    }
  }

  @Override
  public void onParsedFrame(FrameType type, byte[] payload, Object parsed) {
    if (type == FrameType.PRODUCE) {
      selectProduceMeter(payload);
      Objects.requireNonNull(handler).onParsedFrame(type, payload, parsed);
    } else {
      onFrame(type, payload);
    }
  }

  @Override
  public void onPartialFrame() {
    Objects.requireNonNull(handler).onPartialFrame();
  }

  @Override
  public void onClose(Failure failure) {
    ConnectionHandler closedHandler = handler;
    close();
    if (closedHandler != null) {
      closedHandler.onClose(failure);
    }
  }

  @Override
  public void send(FrameType type, byte[] array, int offset, int length) {
    connection.send(type, array, offset, length);
  }

  @Override
  public void sendShared(FrameType type, byte[] header, SharedBuffer body) {
    connection.sendShared(type, header, body);
  }

  @Override
  public void notifyWhenDrained(long maxQueuedBytes, Runnable callback) {
    connection.notifyWhenDrained(maxQueuedBytes, callback);
  }

  @Override
  public boolean isChannel() {
    return connection.isChannel();
  }

  @Override
  public int getWireVersion() {
    return connection.getWireVersion();
  }

  @Override
  public long getQueuedBytes() {
    return connection.getQueuedBytes();
  }

  @Override
  public void setRetainedBytes(long sizeBytes) {
    connection.setRetainedBytes(sizeBytes);
  }

  @Override
  public void setStateBytes(long sizeBytes) {
    connection.setStateBytes(sizeBytes);
  }

  @Override
  public long chargeQuota(int sizeBytes) {
    return meter == null ? 0 : meter.chargeBytes(sizeBytes, loop.getMonotonicNanos());
  }

  @Override
  public void setReadEnabled(boolean enabled) {
    connection.setReadEnabled(enabled);
  }

  @Override
  public void close() {
    closed = true;
    handler = null;
    connection.close();
    control.removeConnection(this);
  }

  /** A stream that is about to open has no topic yet, so its subscription waits here. */
  private void checkSubscription(byte[] payload, long recheckDelayNanos) {
    Subscribe request =
        Messages.parseRequest(Subscribe.parser(), Subscribe.getDescriptor(), payload);
    Long topicId = control.getNames().findTopicId(request.getStreamId());
    String topicName = topicId == null ? null : control.getNames().findOrFetchName(topicId);
    if (AccessRules.getTopicRights(request).stream()
        .anyMatch(
            right ->
                topicName == null
                    ? grant.allowsWithoutName(right, topicId)
                    : grant.allowsTopic(right, topicName))) {
      selectMeter(Right.CONSUME, topicName);
      Objects.requireNonNull(handler).onFrame(FrameType.SUBSCRIBE, payload);
    } else if (topicName == null
        && recheckDelayNanos <= MAX_RECHECK_DELAY_NANOS
        && control.getPendingBytes().reserveBytes(grant.name(), payload.length)) {
      loop.schedule(recheckDelayNanos, () -> recheckSubscription(payload, 2 * recheckDelayNanos));
    } else {
      Objects.requireNonNull(handler).onRefusedFrame();
      // The client then locates the intervals again, and that request's failure names the cause.
      connection.send(
          FrameType.REDIRECT,
          Redirect.newBuilder()
              .setStreamId(request.getStreamId())
              .addAllIntervals(
                  request.getPositionsList().stream().map(IntervalPosition::getInterval).toList())
              .build());
    }
  }

  private void recheckSubscription(byte[] payload, long recheckDelayNanos) {
    control.getPendingBytes().releaseBytes(grant.name(), payload.length);
    if (closed) {
      return;
    }
    try {
      checkSubscription(payload, recheckDelayNanos);
    } catch (MalformedDataException e) {
      // In a timer task, unlike in onFrame, the exception would stop the broker.
      abort("malformed frame: " + e.getMessage());
    }
  }

  private void selectProduceMeter(byte[] payload) {
    long topicId = ProduceRequest.readTopicId(payload);
    selectMeter(Right.PRODUCE, control.getNames().findCachedName(topicId));
  }

  private void selectMeter(Right right, @Nullable String topicName) {
    meter =
        control.getTraffic().createMeter(grant, right, Objects.requireNonNullElse(topicName, ""));
  }

  private void abort(String reason) {
    onClose(Failure.newBuilder().setCode(StatusCode.UNAVAILABLE).setMessage(reason).build());
  }
}
