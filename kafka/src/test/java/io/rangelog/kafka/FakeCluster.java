package io.rangelog.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rangelog.client.Header;
import io.rangelog.client.SendResult;
import io.rangelog.client.SequencedProducer;
import io.rangelog.client.assembly.GatewayClient;
import io.rangelog.client.produce.KeyAvailability;
import io.rangelog.client.produce.SequenceAccess;
import io.rangelog.client.produce.StoredSequences;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.SpanSet;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** The producer tables and records of a cluster, as its sequenced producers see them. */
final class FakeCluster {
  /** So small that most lookups need several pages. */
  private static final int PAGE_SPAN_COUNT = 3;

  private final Map<String, SpanSet> spansByProducer = new HashMap<>();
  private final List<String> values = new ArrayList<>();
  private final List<Runnable> heldSends = new ArrayList<>();
  private Predicate<String> isHeld = _ -> false;

  volatile boolean hasAllLeaders = true;
  volatile Duration commitDelay = Duration.ZERO;
  volatile boolean isThrottled;
  volatile long staleFloor;
  volatile Runnable afterLookup = () -> {};

  GatewayClient createClient() {
    return (GatewayClient)
        Proxy.newProxyInstance(
            GatewayClient.class.getClassLoader(),
            new Class<?>[] {GatewayClient.class},
            (_, method, arguments) ->
                method.getName().equals("isThrottled")
                    ? (Object) isThrottled
                    : CompletableFuture.completedFuture(
                        new FakeProducer(getSpans((String) arguments[0], (String) arguments[1]))));
  }

  synchronized SpanSet getSpans(String topic, String producerId) {
    return spansByProducer.computeIfAbsent(topic + "/" + producerId, _ -> new SpanSet());
  }

  synchronized List<String> listValues() {
    return List.copyOf(values);
  }

  /** Sends of these values get no outcome before {@link #releaseSends}. */
  synchronized void holdSends(String... heldValues) {
    isHeld = List.of(heldValues)::contains;
  }

  synchronized void releaseSends() {
    holdSends();
    List<Runnable> sends = List.copyOf(heldSends);
    heldSends.clear();
    sends.forEach(Runnable::run);
  }

  private final class FakeProducer implements SequencedProducer, SequenceAccess, KeyAvailability {
    private final SpanSet spans;
    private SpanSet reportedSpans = new SpanSet();
    private CompletableFuture<Void> flush = CompletableFuture.allOf();

    FakeProducer(SpanSet spans) {
      this.spans = spans;
    }

    @Override
    public CompletableFuture<SendResult> send(
        long sequence, byte[] key, byte[] value, List<Header> headers) {
      String text = new String(value, UTF_8).strip();
      CompletableFuture<SendResult> result = new CompletableFuture<>();
      Runnable storeRecord =
          () -> {
            boolean isNew = spans.add(sequence);
            if (isNew) {
              values.add(text);
              spans.addAll(reportedSpans);
            }
            result.complete(isNew ? SendResult.APPENDED : SendResult.DUPLICATE);
          };
      synchronized (FakeCluster.this) {
        if (isHeld.test(text)) {
          heldSends.add(storeRecord);
        } else {
          storeRecord.run();
        }
      }
      flush = CompletableFuture.allOf(flush, result);
      return result;
    }

    @Override
    public CompletableFuture<StoredSequences> lookUpSequences(long endSequence, Duration timeout) {
      if (timeout.compareTo(commitDelay) < 0) {
        return CompletableFuture.completedFuture(new StoredSequences(new SpanSet(), 0, 0, false));
      }
      StoredSequences page;
      synchronized (FakeCluster.this) {
        SpanSet all = spans.copyRange(staleFloor, endSequence, Integer.MAX_VALUE);
        int omittedCount = all.getSpanCount() - PAGE_SPAN_COUNT;
        long start = omittedCount > 0 ? all.getLast(omittedCount - 1) + 1 : 0;
        all.removeSpansBelow(start);
        page = new StoredSequences(all, start, staleFloor, hasAllLeaders);
      }
      afterLookup.run();
      return CompletableFuture.completedFuture(page);
    }

    @Override
    public void reportSequences(SpanSet newSpans) {
      reportedSpans = newSpans;
    }

    @Override
    public IntervalSet getUnavailableKeys() {
      return hasAllLeaders ? IntervalSet.EMPTY : IntervalSet.ALL;
    }

    @Override
    public CompletableFuture<Void> flushAsync() {
      return flush;
    }

    @Override
    public CompletableFuture<SendResult> trySend(
        long sequence, byte[] key, byte[] value, List<Header> headers) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void flush() {
      throw new UnsupportedOperationException();
    }

    @Override
    public void close() {}
  }
}
