package io.rangelog.bench.proxy;

import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.ProduceOutcome;
import io.rangelog.protocol.ProduceRequest;
import io.rangelog.protocol.SpanSet;
import io.rangelog.protocol.WireReader;
import io.rangelog.protocol.proto.Hello;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Copies the first produce requests to some brokers. At the end it sends them again, as another
 * client, to every broker, because their ranges may have moved. It repeats only requests that were
 * acknowledged in full: any other could rightly be stored ahead of an earlier record of its key.
 */
public final class LateResend extends NetworkFault {
  private static final int MAX_COPIED_BYTES = 256 << 10;
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(10);

  private record Request(
      ProxiedConnection connection, ProxiedFrame frame, long firstSerial, long endSerial) {}

  private final List<Integer> brokerIndexes;
  private final List<Request> requests = new ArrayList<>();
  private final Map<ProxiedConnection, SpanSet> storedSerials = new HashMap<>();
  private int copiedBytes;

  /** Serial numbers on the resend connections, which all carry the same records. */
  private final SpanSet duplicateSerials = new SpanSet();

  public LateResend(List<Integer> brokerIndexes) {
    this.brokerIndexes = brokerIndexes;
  }

  @Override
  synchronized void onRequest(
      ProxiedConnection connection, ProxiedFrame frame, long firstSerial, long endSerial) {
    if (copiedBytes < MAX_COPIED_BYTES && brokerIndexes.contains(connection.getBrokerIndex())) {
      copiedBytes += frame.getPayload().length;
      requests.add(new Request(connection, frame, firstSerial, endSerial));
      storedSerials.putIfAbsent(connection, new SpanSet());
    }
  }

  @Override
  synchronized boolean discardsResponse(ProxiedConnection connection, ProxiedFrame frame) {
    SpanSet serials = storedSerials.get(connection);
    if (serials != null) {
      serials.addAll(readSerials(frame, ProduceOutcome.APPENDED));
    }
    return false;
  }

  /** Returns whether a broker answered DUPLICATE. The delivery checker sees any other effect. */
  @Override
  boolean finishFault(FaultProxy proxy) throws InterruptedException {
    List<Request> resent = listAcknowledgedRequests();
    long recordCount = resent.stream().mapToLong(r -> r.endSerial() - r.firstSerial()).sum();
    if (recordCount == 0) {
      return false;
    }
    CountDownLatch allAnswered = new CountDownLatch(1);
    ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    try (executor) {
      for (String address : proxy.listBrokerAddresses()) {
        executor.execute(() -> resendRequests(address, resent, recordCount, allAnswered));
      }
      boolean _ = allAnswered.await(RESPONSE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
      // Interrupting a virtual thread closes the socket on which it is blocked.
      executor.shutdownNow();
    }
    synchronized (this) {
      return !duplicateSerials.isEmpty();
    }
  }

  private synchronized List<Request> listAcknowledgedRequests() {
    return requests.stream()
        .filter(
            request ->
                Objects.requireNonNull(storedSerials.get(request.connection()))
                        .findNextAbsent(request.firstSerial())
                    >= request.endSerial())
        .toList();
  }

  private void resendRequests(
      String address, List<Request> resent, long recordCount, CountDownLatch allAnswered) {
    Hello hello =
        resent.getFirst().connection().getHello().toBuilder()
            .setClientId(ThreadLocalRandom.current().nextLong())
            .build();
    try (FrameSocket socket = FrameSocket.connect(address)) {
      socket.writeFrame(new ProxiedFrame(FrameType.HELLO, hello.toByteArray()));
      // The broker accepts no request before its HELLO_RESPONSE.
      socket.readFrame();
      for (Request request : resent) {
        socket.writeFrame(resetAttempt(request.frame()));
      }
      while (allAnswered.getCount() > 0) {
        SpanSet serials = readSerials(socket.readFrame(), ProduceOutcome.DUPLICATE);
        synchronized (this) {
          duplicateSerials.addAll(serials);
          if (duplicateSerials.findNextAbsent(0) >= recordCount) {
            allAnswered.countDown();
          }
        }
      }
    } catch (IOException _) {
      // The broker is down, or the others have answered everything.
    }
  }

  private static ProxiedFrame resetAttempt(ProxiedFrame request) {
    return new ProxiedFrame(
        FrameType.PRODUCE, ProduceRequest.replaceAttempt(request.getPayload(), 0));
  }

  private static SpanSet readSerials(ProxiedFrame response, ProduceOutcome outcome) {
    WireReader reader = new WireReader(response.getPayload());
    return response.getType() == FrameType.PRODUCE_ACKNOWLEDGEMENT
            && ProduceOutcome.read(reader) == outcome
        ? SpanSet.read(reader)
        : new SpanSet();
  }
}
