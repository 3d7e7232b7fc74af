package io.rangelog.kafka;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.socket.SocketChannel;
import io.rangelog.client.assembly.GatewayClient;
import io.rangelog.kafka.MemoryPool.Reservation;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.ProduceResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the requests of one connection on one thread, and answers them in order. */
final class KafkaConnection {
  private static final Logger LOGGER = LoggerFactory.getLogger(KafkaConnection.class);
  private static final int MAX_REQUEST_BYTES = 8 << 20;
  private static final int MAX_UNAUTHENTICATED_REQUEST_BYTES = 4 << 10;
  private static final int MAX_UNAUTHENTICATED_REQUEST_COUNT = 8;
  private static final int MAX_UNANSWERED_REQUEST_COUNT = 64;
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(30);

  /** Outlasts a stalled transfer that holds the memory. Afterwards, the connection closes. */
  private static final Duration MEMORY_TIMEOUT = TRANSFER_TIMEOUT.multipliedBy(2);

  private final Channel channel;
  private final InetSocketAddress remoteAddress;
  private final ChannelInput input;
  private final ResponseWriter output;
  private final ListenerContext context;
  private final ListenerMemory memory;
  private final TokenClients clients;
  private final SaslExchange sasl;
  private final Semaphore requestSlots = new Semaphore(MAX_UNANSWERED_REQUEST_COUNT);
  private ClientSoftware software = ClientSoftware.OTHER;
  private @Nullable Session session;
  private volatile boolean isDraining;

  /** What a connection has once it is authenticated. */
  private record Session(
      TokenClients.TokenClient client,
      ProduceHandler produce,
      MetadataHandler metadata,
      TopicHandler topics) {}

  private record ReservedRequest(RequestParser.Request request, Reservation memory) {}

  KafkaConnection(
      SocketChannel channel, ListenerContext context, TokenClients clients, SaslExchange sasl) {
    this.channel = channel;
    this.remoteAddress = channel.remoteAddress();
    this.context = context;
    this.memory = context.memory();
    this.clients = clients;
    this.sasl = sasl;
    this.output = new ResponseWriter(channel, TRANSFER_TIMEOUT);
    this.input = new ChannelInput(channel);
    channel.pipeline().addLast(input);
  }

  /**
   * Returns when the connection has ended. No failure leaves it, because that would halt the
   * broker.
   */
  void serveRequests() {
    try {
      for (long index = 0;
          !isDraining && (index < MAX_UNAUTHENTICATED_REQUEST_COUNT || !sasl.isPending());
          index++) {
        requestSlots.acquire();
        serveRequest();
      }
      output.getLastWrite().join();
    } catch (IOException | InterruptedException e) {
      LOGGER.debug("The Kafka connection from {} has ended: {}", remoteAddress, e.toString());
    } catch (RuntimeException e) {
      LOGGER.info("Closing the Kafka connection from {}: {}", remoteAddress, e.toString());
    } finally {
      var _ = channel.close();
      input.discardInput();
      if (session != null) {
        session.produce().close();
        clients.releaseClient(sasl.getToken(), session.client());
      }
    }
  }

  /** Ignores further requests. The result completes when the running ones are answered. */
  CompletableFuture<?> startDrain() {
    isDraining = true;
    return output.getLastWrite();
  }

  void closeIfRevoked() {
    if (sasl.isRevoked()) {
      var _ = channel.close();
    }
  }

  private void serveRequest() throws IOException, InterruptedException {
    int sizeBytes =
        input.readBytes(Integer.BYTES, sasl.isPending() ? TRANSFER_TIMEOUT : IDLE_TIMEOUT).getInt();
    int maxBytes = sasl.isPending() ? MAX_UNAUTHENTICATED_REQUEST_BYTES : MAX_REQUEST_BYTES;
    if (sizeBytes < 0 || sizeBytes > maxBytes) {
      throw new InvalidRequestException(
          "the request has %d bytes, and the limit is %d; check the client's security.protocol and max.request.size"
              .formatted(sizeBytes, maxBytes));
    }
    try (Reservation _ = reserveBytes(memory.frames, sizeBytes)) {
      if (sasl.expectsRawCredentials()) {
        sasl.handleRawCredentials(Utils.toArray(input.readBytes(sizeBytes, TRANSFER_TIMEOUT)));
        // The answer is an empty frame.
        output.writeInOrder(
            CompletableFuture.completedFuture(Unpooled.copyInt(0)), requestSlots::release);
        return;
      }
      ReservedRequest reserved = parseRequest(input.readBytes(sizeBytes, TRANSFER_TIMEOUT));
      try {
        if (isDraining) {
          reserved.memory().close();
        } else {
          answerRequest(reserved.request(), reserved.memory());
        }
      } catch (RuntimeException e) {
        reserved.memory().close();
        throw e;
      }
    }
  }

  /** Only parsing shows how much memory a request needs, so one that must wait is parsed twice. */
  private ReservedRequest parseRequest(ByteBuffer frame) {
    int workspaceBytes = RequestParser.computeWorkspaceBytes(frame.remaining());
    record Attempt(long heapBytes, @Nullable ReservedRequest result) {}
    Attempt attempt =
        memory.runInWorkspace(
            workspaceBytes,
            () -> {
              RequestParser.Request request = RequestParser.parseRequest(frame.duplicate());
              Reservation bytes = memory.requests.tryReserveBytes(getOwner(), request.heapBytes());
              return new Attempt(
                  request.heapBytes(), bytes == null ? null : new ReservedRequest(request, bytes));
            });
    if (attempt.result() != null) {
      return attempt.result();
    }
    Reservation bytes = reserveBytes(memory.requests, attempt.heapBytes());
    return new ReservedRequest(RequestParser.parseRequest(frame), bytes);
  }

  /** Releases {@code requestMemory} after the response, unless it throws. */
  private void answerRequest(RequestParser.Request request, Reservation requestMemory) {
    RequestHeader header = request.header();
    Runnable releaseRequest =
        () -> {
          requestMemory.close();
          requestSlots.release();
        };
    switch (request.body()) {
      case ProduceRequestData produce -> {
        boolean expectsResponse = produce.acks() != 0;
        CompletableFuture<ProduceResponseData> response =
            getOrOpenSession().produce().handleRequest(produce, software);
        output.writeInOrder(
            response.thenApply(body -> encodeProduceResponse(header, body, expectsResponse)),
            releaseRequest);
        if (software.ignoresNewLeaderAddress(header.apiVersion())) {
          var _ =
              output.getLastWrite().thenCompose(_ -> response).thenAccept(this::closeIfRedirected);
        }
      }
      case MetadataRequestData metadata -> {
        MetadataResponseData response =
            getOrOpenSession()
                .metadata()
                .describeCluster(new MetadataRequest(metadata, header.apiVersion()), software);
        Reservation responseMemory =
            reserveBytes(
                memory.payloads,
                response.size(new ObjectSerializationCache(), header.apiVersion()));
        output.writeInOrder(
            CompletableFuture.completedFuture(response)
                .thenApply(
                    body -> ResponseWriter.encodeResponse(header, body, header.apiVersion())),
            () -> {
              responseMemory.close();
              releaseRequest.run();
            });
      }
      case null ->
          writeResponse(
              header,
              RequestParser.createVersionsResponse()
                  .setErrorCode(Errors.UNSUPPORTED_VERSION.code()),
              (short) 0,
              releaseRequest);
      case ApiMessage body ->
          writeResponse(
              header,
              handleRequest(body, header.apiVersion()),
              header.apiVersion(),
              releaseRequest);
    }
  }

  private void closeIfRedirected(ProduceResponseData response) {
    if (new ProduceResponse(response).errorCounts().containsKey(Errors.NOT_LEADER_OR_FOLLOWER)) {
      var _ =
          startDrain()
              .thenRun(
                  () -> {
                    var _ = channel.close();
                  });
    }
  }

  private void writeResponse(
      RequestHeader header, ApiMessage body, short version, Runnable onReleased) {
    output.writeInOrder(
        CompletableFuture.completedFuture(ResponseWriter.encodeResponse(header, body, version)),
        onReleased);
  }

  private static ByteBuf encodeProduceResponse(
      RequestHeader header, ProduceResponseData response, boolean expectsResponse) {
    if (expectsResponse) {
      return ResponseWriter.encodeResponse(header, response, header.apiVersion());
    }
    // As in Kafka, a closed connection is the only sign of a failure with acks=0.
    new ProduceResponse(response).errorCounts().keySet().forEach(Errors::maybeThrow);
    return Unpooled.EMPTY_BUFFER;
  }

  private ApiMessage handleRequest(ApiMessage body, short version) {
    return switch (body) {
      case ApiVersionsRequestData request -> {
        software = ClientSoftware.fromRequest(request);
        yield RequestParser.createVersionsResponse();
      }
      case SaslHandshakeRequestData request -> sasl.handleHandshake(request, version);
      case SaslAuthenticateRequestData request -> sasl.handleCredentials(request);
      default -> handleAuthenticatedRequest(body, version, getOrOpenSession());
    };
  }

  private ApiMessage handleAuthenticatedRequest(
      ApiMessage body, short version, Session openSession) {
    return switch (body) {
      case CreateTopicsRequestData request -> openSession.topics().createTopics(request);
      case CreatePartitionsRequestData request -> openSession.topics().createPartitions(request);
      case DescribeConfigsRequestData request -> openSession.topics().describeConfigs(request);
      case InitProducerIdRequestData request -> createProducerId(request, openSession);
      case FindCoordinatorRequestData request ->
          openSession.metadata().findCoordinator(request, software);
      case FetchRequestData request -> KafkaErrors.refuseFetch(new FetchRequest(request, version));
      default -> throw new InvalidRequestException("API " + body.apiKey() + " has no handler");
    };
  }

  private InitProducerIdResponseData createProducerId(
      InitProducerIdRequestData request, Session openSession) {
    if (request.transactionalId() != null) {
      return new InitProducerIdResponseData().setErrorCode(Errors.INVALID_REQUEST.code());
    }
    long producerId = openSession.metadata().createProducerId(software);
    return new InitProducerIdResponseData()
        .setProducerId(producerId)
        .setProducerEpoch(ProducerIds.selectFirstEpoch(producerId));
  }

  private Reservation reserveBytes(MemoryPool pool, long sizeBytes) {
    return pool.reserveBytes(getOwner(), sizeBytes, Deadline.createAfter(MEMORY_TIMEOUT));
  }

  /** A client is a token or, without one, an IP address. */
  private Object getOwner() {
    return sasl.getToken().isEmpty() ? remoteAddress.getAddress() : sasl.getToken();
  }

  private Session getOrOpenSession() {
    if (session == null) {
      if (sasl.isPending()) {
        throw new InvalidRequestException(
            "the broker requires SASL/PLAIN, with a token as the password");
      }
      TokenClients.TokenClient client = clients.acquireClient(sasl.getToken());
      ProduceHandler produce =
          new ProduceHandler(context, (GatewayClient) client.client(), sasl.getToken());
      session =
          new Session(
              client,
              produce,
              new MetadataHandler(context, client.metadata(), produce.getReferral()),
              new TopicHandler(client.client().getAdmin()));
    }
    return session;
  }
}
