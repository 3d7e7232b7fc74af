package io.rangelog.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.ReferenceCountUtil;
import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Assembles the requests of one connection and starts an {@link Exchange} for each, in order.
 * Methods named {@code submit...} are thread-safe; the others run on the event loop.
 */
final class HttpConnection extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);

  /** Closing during an upload resets the connection, and the peer would not see the refusal. */
  private static final long LINGER_SECONDS = 5;

  /**
   * The form of a refusal depends on the request, so a connection above the limit may send its
   * head.
   */
  private static final long EXCESS_CONNECTION_TIMEOUT_SECONDS = 2;

  /** A peer that has accepted no byte for this long loses its unsent response to another. */
  private static final long STALL_TIMEOUT_NANOS = 3_000_000_000L;

  /** A smaller part is sent even if the budget is full. A connection has one part at a time. */
  private static final int MAX_UNRESERVED_PART_BYTES = 16 << 10;

  /** A check of the connection reads no further input while this much is pipelined. */
  private static final int MAX_CHECKED_PIPELINE_BYTES = 16 << 10;

  private final SocketChannel channel;
  private final IdleStateHandler idleHandler;
  private final InetAddress peerAddress;
  private final Router router;
  private final HttpLimits limits;
  private final ConnectionBudgets budgets;
  private final ExchangeTracker exchanges;
  private final EvictingBudget.Share connectionShare;
  private final EvictingBudget.Share excessConnectionShare;
  private final EvictingBudget.Share headShare;
  private final EvictingBudget.Share requestShare;
  private final EvictingBudget.Share responseShare;

  /** What was read during an exchange. Reading stops while it is not empty. */
  private final ArrayDeque<HttpObject> pipelinedParts = new ArrayDeque<>(0);

  private final HeadMeter headMeter = new HeadMeter(this::reserveHeadBytes);
  private long pipelinedBytes;
  private @Nullable Future<?> keepaliveTimer;
  private @Nullable HttpRequest head;
  private ByteBuf body = Unpooled.EMPTY_BUFFER;
  private boolean isExchangeRunning;
  private boolean exceedsConnectionLimit;
  private boolean isRefused;
  private boolean isInactive;

  HttpConnection(
      SocketChannel channel,
      Router router,
      HttpLimits limits,
      ConnectionBudgets budgets,
      ExchangeTracker exchanges) {
    this.channel = channel;
    this.peerAddress = channel.remoteAddress().getAddress();
    this.idleHandler =
        new IdleStateHandler(0, 0, limits.idleTimeout().toNanos(), TimeUnit.NANOSECONDS);
    this.router = router;
    this.limits = limits;
    this.budgets = budgets;
    this.exchanges = exchanges;
    this.connectionShare = budgets.connections.createShare(this::closeChannel);
    this.excessConnectionShare = budgets.excessConnections.createShare(this::refuseConnection);
    this.headShare = budgets.headBytes.createShare(this::closeChannel);
    this.requestShare = budgets.requestBytes.createShare(this::refuseUpload);
    this.responseShare = budgets.responseBytes.createShare(this::closeChannel);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (budgets.addConnection(peerAddress) > limits.maxConnectionCountPerAddress()
        || !connectionShare.tryReserve(1)) {
      exceedsConnectionLimit = true;
      if (excessConnectionShare.tryReserve(1)) {
        scheduleWhileOpen(this::refuseConnection, EXCESS_CONNECTION_TIMEOUT_SECONDS);
      } else {
        refuseConnection();
      }
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    HttpObject part = (HttpObject) message;
    headMeter.countPart(part);
    if (isExchangeRunning && !isRefused) {
      pipelinedParts.add(part);
      pipelinedBytes += HeadMeter.estimatePartBytes(part);
      channel.config().setAutoRead(false);
    } else {
      readPart(part);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent && connectionShare.isEvictable()) {
      closeChannel();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("Closing the HTTP connection from {}", peerAddress, cause);
    closeChannel();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    isInactive = true;
    discardPipelinedParts();
    // A running exchange keeps the shares, so that abandoned requests are bounded too.
    if (!isExchangeRunning) {
      releaseResources();
    }
  }

  IdleStateHandler getIdleHandler() {
    return idleHandler;
  }

  void onWriteProgress() {
    idleHandler.resetWriteTimeout();
    connectionShare.markActive();
    headShare.markActive();
    responseShare.markActive();
  }

  HeadMeter getHeadMeter() {
    return headMeter;
  }

  boolean mayWait() {
    return channel.isActive() && !exchanges.isDraining();
  }

  /** Completes with whether the peer was still connected at some time after this call. */
  CompletableFuture<Boolean> submitPeerCheck() {
    CompletableFuture<Boolean> isConnected = new CompletableFuture<>();
    if (!submitTask(
        () ->
            isConnected.complete(
                PeerCheck.isPeerConnected(channel, pipelinedBytes < MAX_CHECKED_PIPELINE_BYTES)))) {
      isConnected.complete(false);
    }
    return isConnected;
  }

  /**
   * Completes with whether the socket has accepted all of {@code part}, which belongs to a stream.
   * If active downloads fill the budget, the connection closes, and the peer resumes the stream.
   */
  CompletableFuture<Boolean> submitWrite(HttpObject part, int sizeBytes) {
    CompletableFuture<Boolean> written = new CompletableFuture<>();
    if (!submitTask(() -> writeChunk(part, sizeBytes, written))) {
      written.complete(false);
    }
    return written;
  }

  /**
   * Writes the last part of a response, then continues with the next request or closes.
   *
   * @param refusal replaces {@code part} if active downloads fill the budget; null unless the
   *     request had no effect
   */
  void submitLastWrite(
      HttpObject part, int sizeBytes, boolean keepAlive, @Nullable Supplier<HttpObject> refusal) {
    CompletableFuture<Boolean> written = new CompletableFuture<>();
    var _ = written.thenAccept(isWritten -> finishExchange(isWritten && keepAlive));
    submitTask(
        () -> {
          if (tryReserveResponse(sizeBytes)) {
            writePart(part, written);
          } else if (refusal != null) {
            writePart(refusal.get(), written);
          } else {
            // No response share is ever pinned, so this reservation succeeds.
            responseShare.tryReserve(sizeBytes);
            writePart(part, written);
          }
        });
  }

  /** Closes the connection, so that the peer sees an incomplete response. */
  void submitAbort() {
    submitTask(() -> finishExchange(/* keepAlive= */ false));
  }

  /** Starts the interim responses of the running exchange. Its final response ends them. */
  void submitKeepalives(BooleanSupplier isDue) {
    Runnable sendKeepalive =
        () -> {
          if (isDue.getAsBoolean() && channel.isWritable()) {
            sendInterimResponse(HttpResponseStatus.PROCESSING);
          }
        };
    submitTask(
        () -> {
          stopKeepalives();
          keepaliveTimer =
              channel.eventLoop().scheduleWithFixedDelay(sendKeepalive, 1, 1, TimeUnit.SECONDS);
        });
  }

  void submitBodyRelease() {
    submitTask(requestShare::release);
  }

  private boolean submitTask(Runnable task) {
    try {
      channel.eventLoop().execute(task);
      return true;
    } catch (RejectedExecutionException e) {
      // The server is closed, and so is this connection.
      return false;
    }
  }

  private void sendInterimResponse(HttpResponseStatus status) {
    var _ = channel.writeAndFlush(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status));
  }

  private void stopKeepalives() {
    if (keepaliveTimer != null) {
      keepaliveTimer.cancel(false);
      keepaliveTimer = null;
    }
  }

  private boolean tryReserveResponse(int sizeBytes) {
    return responseShare.tryReserve(sizeBytes, STALL_TIMEOUT_NANOS)
        || sizeBytes <= MAX_UNRESERVED_PART_BYTES;
  }

  private void writeChunk(HttpObject part, int sizeBytes, CompletableFuture<Boolean> written) {
    if (tryReserveResponse(sizeBytes)) {
      writePart(part, written);
    } else {
      closeChannel();
      written.complete(false);
    }
  }

  private void writePart(HttpObject part, CompletableFuture<Boolean> written) {
    stopKeepalives();
    if (part instanceof HttpResponse response) {
      exchanges.countResponse(response.status().code());
    }
    requestShare.release();
    idleHandler.resetWriteTimeout();
    connectionShare.allowEviction();
    headShare.allowEviction();
    channel
        .writeAndFlush(part)
        .addListener(
            write -> {
              responseShare.release();
              connectionShare.pin();
              reserveHeadBytes();
              written.complete(write.isSuccess());
            });
  }

  private void finishExchange(boolean keepAlive) {
    stopKeepalives();
    isExchangeRunning = false;
    exchanges.finishExchange();
    if (isInactive) {
      releaseResources();
    } else if (!keepAlive) {
      closeChannel();
    } else {
      connectionShare.allowEviction();
      while (!isExchangeRunning && !pipelinedParts.isEmpty()) {
        pipelinedBytes -= HeadMeter.estimatePartBytes(pipelinedParts.getFirst());
        readPart(pipelinedParts.remove());
      }
      reserveHeadBytes();
      channel.config().setAutoRead(pipelinedParts.isEmpty());
    }
  }

  private void readPart(HttpObject part) {
    try {
      if (isRefused) {
        return;
      }
      if (part instanceof HttpRequest request) {
        head = request;
      }
      if (exceedsConnectionLimit) {
        if (head == null || !router.isProbeRequest(head)) {
          refuseConnection();
          return;
        }
        HttpUtil.setKeepAlive(head, false);
      }
      if (part.decoderResult().isFailure()) {
        throw new HttpException(
            HttpResponseStatus.BAD_REQUEST,
            "MALFORMED_REQUEST",
            "the request is not valid HTTP/1.1: " + part.decoderResult().cause().getMessage());
      }
      connectionShare.allowEviction();
      if (part instanceof HttpRequest request) {
        readHead(request);
      }
      if (part instanceof HttpContent content && content.content().isReadable()) {
        readContent(content.content());
      }
      if (part instanceof LastHttpContent && !isRefused) {
        startExchange();
      }
    } catch (HttpException e) {
      refuseRequest(e);
    } finally {
      ReferenceCountUtil.release(part);
    }
  }

  private void readHead(HttpRequest request) {
    long lengthBytes = HttpUtil.getContentLength(request, (long) limits.maxBodyBytes());
    requireBodySize(lengthBytes);
    String encoding = request.headers().get(HttpHeaderNames.CONTENT_ENCODING, "identity");
    if (!encoding.equalsIgnoreCase("identity")) {
      throw new HttpException(
          HttpResponseStatus.UNSUPPORTED_MEDIA_TYPE,
          "UNSUPPORTED_ENCODING",
          "Content-Encoding '" + encoding + "' is not supported; send the body uncompressed");
    }
    // The decoder maps bytes to characters one to one, which would alter UTF-8 text.
    if (request.uri().chars().anyMatch(character -> character > '~')) {
      throw new HttpException(
          HttpResponseStatus.BAD_REQUEST,
          "MALFORMED_REQUEST",
          "the URL has characters that are not ASCII; percent-encode them");
    }
    // Memory is reserved as bytes arrive, so announcing a large body costs the server nothing.
    body = Unpooled.buffer(0, (int) lengthBytes);
    if (HttpUtil.is100ContinueExpected(request)) {
      sendInterimResponse(HttpResponseStatus.CONTINUE);
    }
  }

  private void readContent(ByteBuf content) {
    requireBodySize((long) body.readableBytes() + content.readableBytes());
    body.writeBytes(content);
    if (!requestShare.tryReserve(body.capacity())) {
      refuseUpload();
    }
  }

  private void requireBodySize(long sizeBytes) {
    if (sizeBytes > limits.maxBodyBytes()) {
      throw new HttpException(
          HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE,
          "REQUEST_TOO_LARGE",
          "the body exceeds the limit of " + limits.maxBodyBytes() + " bytes; send it in parts");
    }
  }

  private void startExchange() {
    if (!exchanges.tryStartExchange()) {
      throw HttpException.createStopping();
    }
    Exchange exchange = new Exchange(this, router, Objects.requireNonNull(head), body);
    head = null;
    body = Unpooled.EMPTY_BUFFER;
    isExchangeRunning = true;
    connectionShare.pin();
    excessConnectionShare.pin();
    requestShare.pin();
    Thread.startVirtualThread(exchange::answerRequest);
  }

  /** Only a connection that waits for one request's handler, and for nothing else, is pinned. */
  private void reserveHeadBytes() {
    if (!channel.isActive()) {
      return;
    }
    if (!headShare.tryReserve(headMeter.estimateHeadBytes() + pipelinedBytes)) {
      closeChannel();
    } else if (isExchangeRunning && pipelinedParts.isEmpty()) {
      headShare.pin();
    }
  }

  private void refuseConnection() {
    if (isExchangeRunning) {
      // It is a probe, whose response closes the connection.
      return;
    }
    refuseRequest(
        HttpException.createOverloaded(
            "the limit of %d connections, or of %d from one address, is reached"
                .formatted(limits.maxConnectionCount(), limits.maxConnectionCountPerAddress())));
    // It has no share of the connections, so it must not linger.
    closeChannel();
  }

  private void refuseUpload() {
    refuseRequest(
        HttpException.createOverloaded(
            "request bodies fill the limit of "
                + limits.maxBufferedBytes()
                + " bytes, or the free heap"));
  }

  private void refuseRequest(HttpException error) {
    Response response =
        head == null ? Response.createError(error) : router.createRefusal(head, error);
    exchanges.countResponse(response.status.code());
    isRefused = true;
    head = null;
    body = Unpooled.EMPTY_BUFFER;
    requestShare.release();
    var _ =
        channel.writeAndFlush(
            Exchange.encodeResponse(response, HttpVersion.HTTP_1_1, /* keepAlive= */ false));
    if (connectionShare.isEvictable()) {
      scheduleWhileOpen(this::closeChannel, LINGER_SECONDS);
    }
  }

  private void scheduleWhileOpen(Runnable task, long delaySeconds) {
    var timer = channel.eventLoop().schedule(task, delaySeconds, TimeUnit.SECONDS);
    channel.closeFuture().addListener(_ -> timer.cancel(false));
  }

  private void discardPipelinedParts() {
    pipelinedParts.forEach(ReferenceCountUtil::release);
    pipelinedParts.clear();
    pipelinedBytes = 0;
  }

  /** Frees the memory at once, since other connections are read before this one is inactive. */
  private void closeChannel() {
    discardPipelinedParts();
    isRefused = true;
    var _ = channel.close();
  }

  private void releaseResources() {
    headShare.release();
    connectionShare.release();
    excessConnectionShare.release();
    requestShare.release();
    budgets.removeConnection(peerAddress);
  }
}
