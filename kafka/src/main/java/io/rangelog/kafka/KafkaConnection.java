package io.rangelog.kafka;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.timeout.WriteTimeoutHandler;
import io.rangelog.client.RangelogClient;
import io.rangelog.runtime.ProduceBudget;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.ProduceResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the requests of one connection on one thread, and writes their responses in order. */
final class KafkaConnection {
  private static final Logger LOGGER = LoggerFactory.getLogger(KafkaConnection.class);
  private static final int MAX_REQUEST_BYTES = 8 << 20;
  private static final int MAX_UNAUTHENTICATED_REQUEST_BYTES = 4 << 10;
  private static final int MAX_UNAUTHENTICATED_REQUEST_COUNT = 8;
  private static final int MAX_UNANSWERED_REQUEST_COUNT = 64;
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(30);

  private final Channel channel;
  private final ChannelInput input;
  private final KafkaServerConfig config;
  private final TokenClients clients;
  private final SaslExchange sasl;
  private final Consumer<Errors> batchListener;
  private final Semaphore requestSlots = new Semaphore(MAX_UNANSWERED_REQUEST_COUNT);
  private @Nullable Session session;
  private volatile CompletableFuture<?> lastWrite = CompletableFuture.allOf();
  private volatile boolean isDraining;

  /** What a connection has once it is authenticated. */
  private record Session(RangelogClient client, ProduceHandler produce, TopicHandler topics) {}

  KafkaConnection(
      Channel channel,
      KafkaServerConfig config,
      TokenClients clients,
      SaslExchange sasl,
      Consumer<Errors> batchListener) {
    this.channel = channel;
    this.config = config;
    this.clients = clients;
    this.sasl = sasl;
    this.batchListener = batchListener;
    this.input = new ChannelInput(channel);
    channel
        .pipeline()
        .addLast(new WriteTimeoutHandler(TRANSFER_TIMEOUT.toSeconds(), TimeUnit.SECONDS), input);
  }

  /**
   * Returns when the connection has ended. No failure leaves it, because that would halt the
   * broker.
   */
  void serveRequests() {
    try {
      for (long index = 0;
          index < MAX_UNAUTHENTICATED_REQUEST_COUNT || !sasl.isPending();
          index++) {
        requestSlots.acquire();
        Runnable answerRequest = readRequest();
        if (isDraining) {
          break;
        }
        answerRequest.run();
      }
      lastWrite.join();
    } catch (IOException | InterruptedException e) {
      LOGGER.debug(
          "The Kafka connection from {} has ended: {}", channel.remoteAddress(), e.toString());
    } catch (RuntimeException e) {
      LOGGER.info(
          "Closing the Kafka connection from {}: {}", channel.remoteAddress(), e.toString());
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
    return lastWrite;
  }

  void closeIfRevoked() {
    if (sasl.isRevoked()) {
      var _ = channel.close();
    }
  }

  /** The result may block, and no longer refers to the request's frame. */
  private Runnable readRequest() throws IOException, InterruptedException {
    int sizeBytes =
        input.readBytes(Integer.BYTES, sasl.isPending() ? TRANSFER_TIMEOUT : IDLE_TIMEOUT).getInt();
    int maxBytes = sasl.isPending() ? MAX_UNAUTHENTICATED_REQUEST_BYTES : MAX_REQUEST_BYTES;
    if (sizeBytes < 0 || sizeBytes > maxBytes) {
      throw new InvalidRequestException(
          "the request has %d bytes, and the limit is %d; check the client's security.protocol and max.request.size"
              .formatted(sizeBytes, maxBytes));
    }
    try (ProduceBudget.Reservation _ = config.budget().reserveBytes(sasl.getToken(), sizeBytes)) {
      RequestParser.Request request =
          RequestParser.parseRequest(input.readBytes(sizeBytes, TRANSFER_TIMEOUT));
      RequestHeader header = request.header();
      ApiMessage body = request.body();
      if (body instanceof ProduceRequestData produce) {
        ProduceHandler handler = getOrOpenSession().produce();
        boolean expectsResponse = produce.acks() != 0;
        handler.decodeBatches(produce);
        return () -> answerProduce(header, handler.sendBatches(), expectsResponse);
      }
      return () -> {
        ByteBuf response =
            body == null
                ? encodeResponse(
                    header,
                    RequestParser.createVersionsResponse()
                        .setErrorCode(Errors.UNSUPPORTED_VERSION.code()),
                    (short) 0)
                : encodeResponse(
                    header, handleRequest(body, header.apiVersion()), header.apiVersion());
        // Such a response can be large, so only one waits for the client at a time.
        writeInOrder(CompletableFuture.completedFuture(response));
        lastWrite.join();
      };
    }
  }

  private ApiMessage handleRequest(ApiMessage body, short version) {
    return switch (body) {
      case ApiVersionsRequestData _ -> RequestParser.createVersionsResponse();
      case SaslHandshakeRequestData request -> sasl.handleHandshake(request);
      case SaslAuthenticateRequestData request -> sasl.handleCredentials(request);
      default -> handleAuthenticatedRequest(body, version, getOrOpenSession());
    };
  }

  private ApiMessage handleAuthenticatedRequest(
      ApiMessage body, short version, Session openSession) {
    return switch (body) {
      case MetadataRequestData request ->
          new MetadataHandler(config, openSession.client().getAdmin())
              .describeCluster(new MetadataRequest(request, version));
      case CreateTopicsRequestData request -> openSession.topics().createTopics(request);
      case DescribeConfigsRequestData request -> openSession.topics().describeConfigs(request);
      case InitProducerIdRequestData request -> ProduceHandler.createProducerId(request);
      case FindCoordinatorRequestData request -> KafkaErrors.refuseCoordinator(request);
      case FetchRequestData request -> KafkaErrors.refuseFetch(new FetchRequest(request, version));
      default -> throw new InvalidRequestException("API " + body.apiKey() + " has no handler");
    };
  }

  private void answerProduce(
      RequestHeader header,
      CompletableFuture<ProduceResponseData> result,
      boolean expectsResponse) {
    writeInOrder(
        result.thenApply(
            response -> {
              if (expectsResponse) {
                return encodeResponse(header, response, header.apiVersion());
              }
              // As in Kafka, a closed connection is the only sign of a failure with acks=0.
              new ProduceResponse(response).errorCounts().keySet().forEach(Errors::maybeThrow);
              return Unpooled.EMPTY_BUFFER;
            }));
  }

  /** Closes the connection if {@code response} fails, so that the client repeats its requests. */
  private void writeInOrder(CompletableFuture<ByteBuf> response) {
    lastWrite =
        lastWrite
            .thenCompose(_ -> response)
            .thenCompose(this::writeFrame)
            .handle(
                (_, error) -> {
                  requestSlots.release();
                  if (error != null) {
                    var _ = channel.close();
                  }
                  return error == null;
                });
  }

  private CompletableFuture<Boolean> writeFrame(ByteBuf frame) {
    CompletableFuture<Boolean> written = new CompletableFuture<>();
    channel
        .writeAndFlush(frame)
        .addListener(ChannelFutureListener.CLOSE_ON_FAILURE)
        .addListener(write -> written.complete(write.isSuccess()));
    return written;
  }

  private static ByteBuf encodeResponse(RequestHeader request, ApiMessage body, short version) {
    ResponseHeader header = request.toResponseHeader();
    ByteBuffer bytes = RequestUtils.serialize(header.data(), header.headerVersion(), body, version);
    return Unpooled.wrappedBuffer(
        ByteBuffer.allocate(Integer.BYTES).putInt(0, bytes.remaining()), bytes);
  }

  private Session getOrOpenSession() {
    if (session == null) {
      if (sasl.isPending()) {
        throw new InvalidRequestException(
            "the broker requires SASL/PLAIN, with a token as the password");
      }
      RangelogClient client = clients.acquireClient(sasl.getToken());
      session =
          new Session(
              client,
              new ProduceHandler(client, config.budget(), batchListener),
              new TopicHandler(client.getAdmin()));
    }
    return session;
  }
}
