package io.rangelog.runtime.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandler;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.Limits;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.WireVersion;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.protocol.proto.HelloResponse;
import io.rangelog.protocol.proto.StatusCode;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.SharedBuffer;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One side of a TCP connection. The connecting side also runs its half of the handshake here. */
final class NettyConnection extends ChannelInboundHandlerAdapter implements Connection {
  private static final int MIN_BUFFER_BYTES = 1 << 10;
  private static final int MAX_SPARE_BUFFER_BYTES = 256 << 10;

  private final NettyLoop loop;
  private final String peerAddress;
  private final FrameDecoder decoder;
  private final ThrottledLog log;
  private final ArrayDeque<ByteBuf> unflushedBuffers = new ArrayDeque<>(2);

  /** Null until the host name is resolved. */
  private @Nullable Channel channel;

  /** Null once the connection is closed. */
  private @Nullable ConnectionHandler handler;

  /** Null unless a listener accepted the connection from a client. */
  private ClientAccounts.@Nullable Lease lease;

  /** Null unless the connection is open and leads to another broker. */
  private volatile @Nullable PeerQueueBudget peerQueues;

  private EventLoop.@Nullable Timer handshakeTimer;
  private long handshakeStepTimeoutNanos;

  /** For the incomplete frame, if that is large. Reading stops until it is granted. */
  private FramePacer.@Nullable Permit permit;

  /** Set once {@link #permit} is granted. */
  private EventLoop.@Nullable Timer permitTimer;

  /** Set while the connection reads without its {@link #permit}, to measure the frame's rate. */
  private EventLoop.@Nullable Timer probeTimer;

  /** Whether the most recently granted frame has not outlasted its turn. */
  private boolean lastFrameWasFast;

  private int wireVersion = WireVersion.MIN_CLIENT;
  private @Nullable Runnable drainCallback;
  private long drainThresholdBytes;
  private boolean handshakeComplete;
  private boolean closed;
  private boolean readEnabled = true;
  private boolean flushRequested;
  private long unflushedBytes;
  private long previousFlushBytes;
  private volatile long queuedBytes;
  private long retainedBytes;
  private long stateBytes;
  private long reportedBytes;
  private long reportedRequestBytes;
  private long receivedFrameCount;

  NettyConnection(NettyLoop loop, String peerAddress, FrameDecoder decoder, ThrottledLog log) {
    this.loop = loop;
    this.peerAddress = peerAddress;
    this.decoder = decoder;
    this.log = log;
  }

  /** Must precede {@link #startAccepted}. */
  void applyClientLimits(ClientAccounts.Lease clientLease) {
    lease = clientLease;
    decoder.setMaxPayloadBytes(ClientLimits.MAX_REQUEST_BYTES);
    decoder.setPreallocating(false);
  }

  /** Must precede the first frame. */
  void applyPeerLimits(PeerQueueBudget budget) {
    peerQueues = budget;
  }

  /**
   * Any thread may call this. The incomplete frame is freed before the connection closes, since the
   * rest of a loop's pass may allocate a frame for each other connection.
   */
  void submitEviction(String reason) {
    decoder.abandonInput();
    loop.execute(() -> evict(reason));
  }

  private void evict(String reason) {
    logClose(reason);
    fail(reason);
  }

  private void logClose(String reason) {
    log.logWarning("Closing the connection to " + peerAddress + ": " + reason);
  }

  /** Starts the connecting side, which {@link #sendHello} continues. */
  void startConnecting(ConnectionHandler connectionHandler, long timeoutNanos) {
    handler = connectionHandler;
    handshakeStepTimeoutNanos = timeoutNanos;
    startHandshakeStep();
  }

  /** TCP, TLS and HELLO each take a round trip, and each have the whole timeout. */
  private void startHandshakeStep() {
    cancelHandshakeTimer();
    if (!closed && !handshakeComplete) {
      String reason = "no handshake within " + handshakeStepTimeoutNanos / 1_000_000 + " ms";
      handshakeTimer = loop.schedule(handshakeStepTimeoutNanos, () -> fail(reason));
    }
  }

  /** Makes {@link #close} abort the attempt of {@code newChannel} to connect. */
  void setConnectingChannel(Channel newChannel) {
    channel = newChannel;
  }

  private void attachChannel(Channel newChannel) {
    channel = newChannel;
    newChannel.pipeline().addFirst(new PartialFrameDetector()).addLast(this);
  }

  void sendHello(Hello hello) {
    Channel connectedChannel = Objects.requireNonNull(channel);
    attachChannel(connectedChannel);
    startHandshakeStep();
    SslHandler tlsHandler = connectedChannel.pipeline().get(SslHandler.class);
    if (tlsHandler != null) {
      var unusedFuture = tlsHandler.handshakeFuture().addListener(result -> startHandshakeStep());
    }
    var unused = connectedChannel.writeAndFlush(Handshake.encodeHello(hello));
  }

  /** Starts the listening side, on a channel whose HELLO frame was accepted. */
  void startAccepted(
      Channel acceptedChannel,
      HelloResponse response,
      Function<Connection, ConnectionHandler> handlerFactory) {
    attachChannel(acceptedChannel);
    if (lease != null) {
      Transport.limitUnsentBytes(acceptedChannel);
    }
    var unused = acceptedChannel.write(Handshake.encodeResponse(response));
    wireVersion = response.getVersion();
    handshakeComplete = true;
    ConnectionHandler createdHandler = handlerFactory.apply(this);
    if (!closed) {
      handler = createdHandler;
      completeHandshake(createdHandler);
    }
  }

  @Override
  public void send(FrameType type, byte[] array, int offset, int length) {
    checkPayloadLength(type, length);
    if (!closed) {
      startFrame(type, length, length).writeBytes(array, offset, length);
    }
  }

  @Override
  public void sendShared(FrameType type, byte[] header, SharedBuffer body) {
    int length = header.length + body.getSizeBytes();
    checkPayloadLength(type, length);
    if (closed) {
      return;
    }
    if (!(body instanceof SocketBuffer directBody)) {
      startFrame(type, length, length).writeBytes(header).writeBytes(body.createView());
      return;
    }
    ByteBuf buffer = startFrame(type, length, header.length).writeBytes(header);
    // Its free space moves behind the body, which saves an allocation per session.
    unflushedBuffers.removeLast();
    unflushedBuffers.add(buffer.readRetainedSlice(buffer.readableBytes()));
    unflushedBuffers.add(directBody.createRetainedSlice());
    unflushedBuffers.add(buffer);
  }

  private static void checkPayloadLength(FrameType type, int length) {
    if (length > Limits.MAX_FRAME_BYTES) {
      throw new IllegalArgumentException(
          type + " frame length " + length + " exceeds " + Limits.MAX_FRAME_BYTES + " bytes");
    }
  }

  /** Returns the last unflushed buffer, which has room for {@code copiedBytes} of the payload. */
  private ByteBuf startFrame(FrameType type, int length, int copiedBytes) {
    int frameBytes = FrameDecoder.HEADER_BYTES + copiedBytes;
    ByteBuf buffer = unflushedBuffers.peekLast();
    if (buffer == null || buffer.writableBytes() < frameBytes) {
      // A further buffer in the same gathering write is cheaper than copying to grow this one.
      long expectedBytes = Math.max(MIN_BUFFER_BYTES, Math.max(previousFlushBytes, unflushedBytes));
      int capacity = Math.max(frameBytes, (int) Math.min(expectedBytes, MAX_SPARE_BUFFER_BYTES));
      buffer = PooledByteBufAllocator.DEFAULT.directBuffer(capacity);
      unflushedBuffers.add(buffer);
    }
    unflushedBytes += frameBytes;
    addQueuedBytes(FrameDecoder.HEADER_BYTES + length);
    requestFlush();
    return FrameDecoder.writeHeader(buffer, type, length);
  }

  @Override
  public void notifyWhenDrained(long maxQueuedBytes, Runnable callback) {
    drainThresholdBytes = maxQueuedBytes;
    drainCallback = callback;
    notifyIfDrained();
  }

  private void notifyIfDrained() {
    if (drainCallback != null && queuedBytes <= drainThresholdBytes) {
      loop.execute(drainCallback);
      drainCallback = null;
    }
  }

  @Override
  public int getWireVersion() {
    return wireVersion;
  }

  @Override
  public long getQueuedBytes() {
    return queuedBytes;
  }

  @Override
  public long computeQueueLimit(long ownLimitBytes) {
    PeerQueueBudget budget = peerQueues;
    return budget == null ? ownLimitBytes : budget.computeQueueLimit(ownLimitBytes);
  }

  @Override
  public void reportMalformedFrame(FrameType type, byte[] payload, MalformedDataException error) {
    logClose("malformed frame: " + error.getMessage());
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // There is one writer.
  private void addQueuedBytes(long deltaBytes) {
    queuedBytes += deltaBytes;
    if (peerQueues != null) {
      peerQueues.addUsedBytes(deltaBytes);
    }
  }

  @Override
  public void setRetainedBytes(long sizeBytes) {
    retainedBytes = sizeBytes;
    reportBufferedBytes();
  }

  @Override
  public void setStateBytes(long sizeBytes) {
    if (lease != null && sizeBytes != stateBytes) {
      stateBytes = sizeBytes;
      lease.setStateBytes(sizeBytes);
    }
  }

  @Override
  public void setReadEnabled(boolean enabled) {
    readEnabled = enabled;
    if (handshakeComplete && !closed) {
      Objects.requireNonNull(channel)
          .config()
          .setAutoRead(enabled && (permit == null || permitTimer != null || probeTimer != null));
    }
  }

  @Override
  public void close() {
    if (closed) {
      return;
    }
    handler = null;
    flush();
    closed = true;
    unflushedBuffers.forEach(ByteBuf::release);
    unflushedBuffers.clear();
    if (peerQueues != null) {
      peerQueues.addUsedBytes(-queuedBytes);
      peerQueues = null;
    }
    cancelHandshakeTimer();
    releasePermit();
    if (channel != null) {
      TlsContext.closeChannel(channel);
    }
  }

  boolean isClosed() {
    return closed;
  }

  void flush() {
    flushRequested = false;
    if (closed || !handshakeComplete) {
      return;
    }
    Channel openChannel = Objects.requireNonNull(channel);
    previousFlushBytes = unflushedBytes;
    unflushedBytes = 0;
    ByteBuf buffer;
    while ((buffer = unflushedBuffers.poll()) != null) {
      int sizeBytes = buffer.readableBytes();
      if (sizeBytes == 0) {
        buffer.release();
        continue;
      }
      openChannel
          .write(buffer)
          .addListener(
              write -> {
                addQueuedBytes(-sizeBytes);
                if (!write.isSuccess()) {
                  // The peer must receive a prefix, so no later buffer may follow a failed one.
                  TlsContext.closeChannel(openChannel);
                } else if (reportedBytes > 0) {
                  reportBufferedBytes();
                }
                notifyIfDrained();
              });
    }
    openChannel.flush();
    reportBufferedBytes();
  }

  void fail(String reason) {
    fail(StatusCode.UNAVAILABLE, reason);
  }

  void fail(StatusCode code, String reason) {
    String message = "connection to " + peerAddress + " failed: " + reason;
    fail(Failure.newBuilder().setCode(code).setMessage(message).build());
  }

  private void fail(Failure failure) {
    ConnectionHandler failedHandler = handler;
    close();
    if (failedHandler != null && !loop.isStopping()) {
      loop.runGuarded(() -> failedHandler.onClose(failure));
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    loop.startPass();
    ByteBuf input = (ByteBuf) message;
    try {
      while (handler != null && decoder.readHeader(input)) {
        if (decoder.getIncompletePayloadLength()
            > decoder.getReceivedPayloadBytes() + input.readableBytes()) {
          // With a permit, the first part is copied into the array of the whole frame.
          requestPermit();
        }
        FrameType type = decoder.readFrame(input);
        if (type == null) {
          break;
        }
        releasePermit();
        dispatchFrame(handler, type, decoder.takePayload());
      }
      if (probeTimer != null && decoder.getReceivedPayloadBytes() >= FramePacer.MIN_FRAME_BYTES) {
        lastFrameWasFast = true;
        releasePermit();
        requestPermit();
      }
      reportBufferedBytes();
    } catch (MalformedDataException e) {
      evict("malformed frame: " + e.getMessage());
    } catch (Throwable error) {
      close();
      loop.reportFatalError(error);
    } finally {
      input.release();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    fail("closed by the peer");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    if (error instanceof DecoderException) {
      fail(
          handshakeComplete ? StatusCode.UNAVAILABLE : StatusCode.TLS_FAILED,
          error.getCause() instanceof NotSslRecordException
              ? "the broker does not use TLS"
              : TlsContext.describeError(error));
      return;
    }
    if (!(error instanceof IOException)) {
      loop.reportFatalError(error);
    }
    fail(String.valueOf(error.getMessage()));
  }

  private void requestPermit() {
    int lengthBytes = decoder.getIncompletePayloadLength();
    if (lease != null
        && !closed
        && readEnabled
        && permit == null
        && lengthBytes >= FramePacer.MIN_FRAME_BYTES) {
      boolean hasPriority = lastFrameWasFast || lengthBytes <= FramePacer.MAX_SMALL_FRAME_BYTES;
      FramePacer.Permit requested =
          lease.createPermit(
              lengthBytes, hasPriority, granted -> loop.execute(() -> onPermitGranted(granted)));
      permit = requested;
      if (requested.tryAcquire()) {
        onPermitGranted(requested);
      } else if (requested.wouldGainFromPriority()) {
        probeTimer = loop.schedule(FramePacer.PROBE_NANOS, this::endProbe);
      } else {
        setReadEnabled(readEnabled);
      }
    }
  }

  private void endProbe() {
    if (probeTimer != null) {
      probeTimer.cancel();
      probeTimer = null;
    }
    setReadEnabled(readEnabled);
  }

  private void onPermitGranted(FramePacer.Permit granted) {
    if (granted.equals(permit)) {
      lastFrameWasFast = true;
      permitTimer =
          loop.schedule(
              FramePacer.TURN_NANOS,
              () -> {
                lastFrameWasFast = false;
                granted.endTurn();
                scheduleProgressCheck(granted);
              });
      decoder.setPreallocating(true);
      endProbe();
    }
  }

  private void scheduleProgressCheck(FramePacer.Permit granted) {
    int expectedBytes = decoder.getReceivedPayloadBytes() + FramePacer.MIN_PROGRESS_BYTES;
    permitTimer =
        loop.schedule(
            FramePacer.PROGRESS_INTERVAL_NANOS,
            () -> {
              if (decoder.getReceivedPayloadBytes() < expectedBytes) {
                granted.release();
              } else {
                // The size of a preallocated frame is constant, so it would look stalled.
                Objects.requireNonNull(lease).setBufferedBytes(reportedBytes, reportedRequestBytes);
                scheduleProgressCheck(granted);
              }
            });
  }

  private void releasePermit() {
    if (permit != null) {
      permit.release();
      permit = null;
      if (permitTimer != null) {
        permitTimer.cancel();
        permitTimer = null;
      }
      decoder.setPreallocating(false);
      endProbe();
    }
  }

  /** Takes no lock while frames arrive whole and the socket accepts every write. */
  private void reportBufferedBytes() {
    long requestBytes = decoder.getBufferedBytes() + retainedBytes;
    long bufferedBytes = requestBytes + queuedBytes;
    if (lease != null && (bufferedBytes != reportedBytes || requestBytes != reportedRequestBytes)) {
      reportedBytes = bufferedBytes;
      reportedRequestBytes = requestBytes;
      lease.setBufferedBytes(bufferedBytes, requestBytes);
    }
  }

  private void dispatchFrame(ConnectionHandler receiver, FrameType type, byte[] payload) {
    receivedFrameCount++;
    if (!handshakeComplete) {
      HelloResponse response = Handshake.parseResponse(type, payload);
      if (response.hasFailure()) {
        fail(response.getFailure());
      } else {
        wireVersion = response.getVersion();
        completeHandshake(receiver);
      }
    } else if (type == FrameType.HELLO || type == FrameType.HELLO_RESPONSE) {
      throw new MalformedDataException("frame type " + type + " after the handshake");
    } else {
      receiver.onFrame(type, payload);
    }
  }

  private void completeHandshake(ConnectionHandler receiver) {
    handshakeComplete = true;
    cancelHandshakeTimer();
    setReadEnabled(readEnabled);
    requestFlush();
    receiver.onOpen();
  }

  private void cancelHandshakeTimer() {
    if (handshakeTimer != null) {
      handshakeTimer.cancel();
      handshakeTimer = null;
    }
  }

  private void requestFlush() {
    if (!flushRequested) {
      flushRequested = true;
      loop.requestFlush(this);
    }
  }

  /** Precedes the TLS handler, which holds back the bytes of an incomplete TLS record. */
  private final class PartialFrameDetector extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      long previousFrameCount = receivedFrameCount;
      int sizeBytes = message instanceof ByteBuf buffer ? buffer.readableBytes() : 0;
      context.fireChannelRead(message);
      if (receivedFrameCount == previousFrameCount && handshakeComplete && handler != null) {
        loop.startPass();
        ConnectionHandler target = handler;
        loop.runGuarded(() -> target.onPartialRead(sizeBytes));
      }
    }
  }
}
