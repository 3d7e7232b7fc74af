package io.rangelog.examples.billing;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rangelog.client.Producer;
import io.rangelog.client.RangelogClient;
import io.rangelog.protocol.proto.ForceOperations.Kind;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Produces charges, and splits, merges and moves the topic's ranges, until it is stopped. */
final class ChargeTraffic implements AutoCloseable {
  private static final int ACCOUNT_COUNT = 500;
  private static final int CHARGES_PER_FLUSH = 40;
  private static final List<Kind> OPERATIONS =
      List.of(Kind.SPLIT, Kind.SPLIT, Kind.HANDOFF, Kind.SPLIT, Kind.MERGE);

  private final ExecutorService executor = Executors.newFixedThreadPool(2);
  private final Map<String, LongSummaryStatistics> expectedTotals = new HashMap<>();
  private final List<Future<Void>> tasks;
  private volatile boolean isStopped;

  ChargeTraffic(RangelogClient client) {
    tasks =
        List.of(
            executor.submit(() -> produceCharges(client)),
            executor.submit(() -> forceOperations(client)));
  }

  synchronized Map<String, Long> getChargeCounts() {
    Map<String, Long> counts = new HashMap<>();
    expectedTotals.forEach((account, total) -> counts.put(account, total.getCount()));
    return counts;
  }

  /** Returns "ACCOUNT TOTAL_CENTS CHARGE_COUNT" for each account. */
  List<String> stopAndGetTotals() throws Exception {
    isStopped = true;
    for (Future<Void> task : tasks) {
      task.get();
    }
    return expectedTotals.entrySet().stream()
        .map(
            entry ->
                "%s %d %d"
                    .formatted(
                        entry.getKey(), entry.getValue().getSum(), entry.getValue().getCount()))
        .toList();
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private Void produceCharges(RangelogClient client) throws InterruptedException {
    Random random = new Random(1);
    try (Producer producer = client.createProducer("charges")) {
      while (!isStopped) {
        for (int index = 0; index < CHARGES_PER_FLUSH; index++) {
          // The square makes a few accounts much busier than the rest.
          String account = "account-" + (int) (Math.pow(random.nextDouble(), 2) * ACCOUNT_COUNT);
          long cents = random.nextLong(-1000, 100_000);
          recordCharge(account, cents);
          var _ = producer.send(account.getBytes(UTF_8), Long.toString(cents).getBytes(UTF_8));
        }
        producer.flush();
        Thread.sleep(40);
      }
    }
    return null;
  }

  private synchronized void recordCharge(String account, long cents) {
    expectedTotals.computeIfAbsent(account, _ -> new LongSummaryStatistics()).accept(cents);
  }

  private Void forceOperations(RangelogClient client) throws InterruptedException {
    for (int index = 0; !isStopped; index++) {
      client.getAdmin().forceOperations("charges", OPERATIONS.get(index % OPERATIONS.size()), 2);
      Thread.sleep(100);
    }
    return null;
  }
}
