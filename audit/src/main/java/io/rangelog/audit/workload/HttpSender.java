package io.rangelog.audit.workload;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.joining;

import io.rangelog.audit.history.HistoryEvent;
import io.rangelog.audit.history.HistoryEvent.Outcome;
import io.rangelog.audit.history.HistoryFile;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * Produces over HTTP with a producer ID, and repeats each request through random brokers until it
 * succeeds. A slow request stays open beside its retries, so its late outcome is recorded too.
 */
final class HttpSender {
  private static final int PRODUCER = 5;

  /** The path and query of this producer's requests, below the topic's path. */
  static final String REQUEST_PATH = "/records?producerId=audit-" + PRODUCER;

  private static final int LINE_COUNT = 50;
  private static final long REQUEST_INTERVAL_NANOS = 100_000_000;
  private static final Duration RETRY_TIMEOUT = Duration.ofMillis(500);

  /** Longer than the 30 s after which a broker answers {@code TIMEOUT}. */
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(35);

  private final HistoryFile history;
  private final HttpApi api;
  private final SplittableRandom random = new SplittableRandom();
  private final ExecutorService executor = Executors.newCachedThreadPool();

  HttpSender(HistoryFile history, HttpApi api) {
    this.history = history;
    this.api = api;
    history.append(
        new HistoryEvent.SenderStarted(/* sequenced= */ true, /* shortTimeout= */ false));
  }

  void sendRecords(long originNanos, long endNanos) {
    try (executor) {
      for (int requestIndex = 0; System.nanoTime() < endNanos; requestIndex++) {
        LockSupport.parkNanos(
            originNanos + requestIndex * REQUEST_INTERVAL_NANOS - System.nanoTime());
        int sequence = requestIndex * LINE_COUNT;
        if (random.nextInt(8) == 0) {
          // The connection is closed at about the time at which the records are stored.
          var _ = startRequest(sequence, Duration.ofMillis(random.nextInt(1, 30)));
        } else if (random.nextInt(4) == 0) {
          // This repeat is unaligned, and may overlap the records that are sent next.
          int distance = (int) Math.pow(sequence, random.nextDouble());
          var _ = startRequest(Math.max(0, sequence - distance), RESPONSE_TIMEOUT);
        }
        sendUntilStored(sequence);
      }
    }
  }

  private void sendUntilStored(int firstSequence) {
    BooleanSupplier timedOut = AuditReader.createDeadline(AuditReader.READ_TO_END_TIMEOUT);
    while (!startRequest(firstSequence, RESPONSE_TIMEOUT)
        .completeOnTimeout(false, RETRY_TIMEOUT.toMillis(), MILLISECONDS)
        .join()) {
      if (timedOut.getAsBoolean()) {
        throw new IllegalStateException(
            "no broker stored sequence "
                + firstSequence
                + " in "
                + AuditReader.READ_TO_END_TIMEOUT);
      }
      LockSupport.parkNanos(HttpApi.RETRY_DELAY_NANOS);
    }
  }

  /** The result is whether the response had status 200. */
  private CompletableFuture<Boolean> startRequest(int firstSequence, Duration timeout) {
    List<Payload> payloads =
        IntStream.range(0, LINE_COUNT)
            .mapToObj(i -> new Payload(PRODUCER, firstSequence + i))
            .toList();
    boolean sequenceInLines = random.nextBoolean();
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    executor.execute(() -> result.complete(sendRequest(payloads, sequenceInLines, timeout)));
    return result;
  }

  private boolean sendRequest(List<Payload> payloads, boolean sequenceInLines, Duration timeout) {
    String body = payloads.stream().map(p -> p.encodeJsonLine(sequenceInLines)).collect(joining());
    String query = sequenceInLines ? "" : "&firstSequence=" + payloads.getFirst().sequence;
    String url = api.chooseBroker() + api.topicPath + REQUEST_PATH + query;
    long invokedNanos = System.nanoTime();
    payloads.forEach(payload -> history.append(payload.describeSend(invokedNanos, invokedNanos)));
    history.flush();

    Outcome[] outcomes = new Outcome[LINE_COUNT];
    Arrays.fill(outcomes, Outcome.APPENDED);
    JsonNode response;
    String error = "";
    try {
      response = api.sendRequest("POST", url, body, timeout);
    } catch (HttpFailure e) {
      response = e.body;
      error = String.valueOf(e.getMessage());
      if (!response.has("failures")) {
        Arrays.fill(outcomes, e.isRefusal() ? Outcome.NOT_STORED : Outcome.UNKNOWN);
      }
    }
    response.path("duplicateLines").forEach(line -> outcomes[line.asInt() - 1] = Outcome.DUPLICATE);
    for (JsonNode failure : response.path("failures")) {
      Outcome outcome = Outcome.valueOf(failure.required("outcome").asString());
      failure.required("lines").forEach(line -> outcomes[line.asInt() - 1] = outcome);
    }
    long nowNanos = System.nanoTime();
    for (int i = 0; i < LINE_COUNT; i++) {
      int sequence = payloads.get(i).sequence;
      history.append(
          new HistoryEvent.SendCompleted(
              nowNanos, invokedNanos, PRODUCER, sequence, outcomes[i], error));
    }
    return error.isEmpty();
  }
}
