package io.rangelog.cli.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.BrokerConfig;
import io.rangelog.broker.coordinator.RangeBudget;
import io.rangelog.broker.data.DataPlaneConfig;
import io.rangelog.gateway.GatewayLimits;
import io.rangelog.gateway.api.ApiLimits;
import io.rangelog.gateway.http.HttpLimits;
import io.rangelog.protocol.GroupLimits;
import io.rangelog.protocol.Limits;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Adds up the budgets that a JVM with the broker's options derives, each at its hard limit. Private
 * limits are read by reflection, so that a change of any of them changes the sum. The table in
 * docs/capacity.md has the same rows.
 */
final class MemoryBudgetSumTest {
  /** The rest is for garbage, and for the state of connections and threads. */
  private static final int MAX_BUDGET_PERCENT = 80;

  // Upper estimates of the heap per item, for the limits that count items.
  private static final int BYTES_PER_SEAL = 90;
  private static final int BYTES_PER_PRODUCER = 80;
  private static final int BYTES_PER_SPAN = 40;
  private static final int BYTES_PER_FORCED_REQUEST = 256;
  private static final int BYTES_PER_CURSOR_STEP = 24;
  private static final int BYTES_PER_WORKER_OR_GROUP = 512;

  /** ZGC rounds an array of 4 MiB up to 6 MiB. */
  private static final double LARGE_ARRAY_FACTOR = 1.5;

  /** A rack of a cluster of 90 brokers. The queues to a broker that reads are nearly empty. */
  private static final int STALLED_PEER_COUNT = 30;

  @ParameterizedTest
  @ValueSource(strings = {"-XX:MaxRAM=8g", "-XX:MaxRAM=64g -XX:ErgoHeapSizeLimit=32g"})
  void allBudgetsFitAtOnce(String memoryOptions) throws IOException, InterruptedException {
    requireBudgetsFit(printBudgets(memoryOptions));
  }

  @Test
  @ExpectedToFail(
      value = "journal/bug-budgets-exceed-heap.md",
      withExceptions = AssertionError.class)
  void budgetsThatIgnoreTheFreeHeapFitIntoItsLastTenth() throws IOException, InterruptedException {
    List<String> lines = printBudgets("-Xmx4g");

    assertThat(sumValues(lines, "heap: spans") + sumValues(lines, "heap: consumer groups"))
        .isLessThan(sumValues(lines, "limit of heap") / 10);
  }

  @ParameterizedTest
  @CsvSource({
    "-XX:MaxRAM=64g, 512",
    "-XX:MaxRAM=1g, 512",
    "-Xmx256m, 256",
    "-Xmx2g, 2048",
    "-Xmx1001m, 1002",
    "-XX:MaxHeapSize=4g, 4096"
  })
  void limitsOnStoredStateFollowOnlyAnExplicitHeapSize(String memoryOption, long expectedMebibytes)
      throws IOException, InterruptedException {
    List<String> lines = printBudgets(memoryOption);

    long expectedBytes = expectedMebibytes << 20;
    assertThat(sumValues(lines, "count of ranges")).isEqualTo(expectedBytes / 1536);
    assertThat(sumValues(lines, "count of topics")).isEqualTo(expectedBytes / (224 << 10));
    assertThat(sumValues(lines, "count of producer IDs")).isEqualTo(expectedBytes / 512);
    assertThat(sumValues(lines, "count of spans")).isEqualTo(expectedBytes / 256);
  }

  private static List<String> printBudgets(String memoryOptions)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("@../packaging/broker-jvm.options");
    command.addAll(List.of(memoryOptions.split(" ", -1)));
    command.addAll(
        List.of("-cp", System.getProperty("java.class.path"), BudgetPrinter.class.getName()));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    List<String> lines = process.inputReader().lines().toList();
    if (process.waitFor() != 0) {
      throw new IOException("BudgetPrinter failed: " + lines);
    }
    return lines;
  }

  private static void requireBudgetsFit(List<String> lines) {
    for (String area : List.of("heap", "direct")) {
      long limitBytes = sumValues(lines, "limit of " + area);
      assertThat(sumValues(lines, area))
          .as("%s", lines)
          .isBetween(1L, limitBytes / 100 * MAX_BUDGET_PERCENT);
    }
  }

  private static long sumValues(List<String> lines, String prefix) {
    return lines.stream()
        .filter(line -> line.startsWith(prefix))
        .mapToLong(line -> Long.parseLong(line.substring(line.indexOf('=') + 1)))
        .sum();
  }

  static final class BudgetPrinter {
    private final ProcessLimits jvmLimits = ProcessLimits.readCurrent();

    /** Only the JVM's limits matter here, and not those of the machine that runs the test. */
    private final ProcessLimits limits =
        new ProcessLimits(jvmLimits.heapBytes(), jvmLimits.directBytes(), Long.MAX_VALUE, 1 << 20);

    private final BrokerConfig config = new BrokerOptions().createBrokerConfig(limits);
    private final Map<String, Number> bytesByName = new LinkedHashMap<>();

    private BudgetPrinter() {}

    public static void main(String[] arguments) throws ReflectiveOperationException {
      new BudgetPrinter().printBudgets();
    }

    private void printBudgets() throws ReflectiveOperationException {
      bytesByName.put("limit of heap", limits.heapBytes());
      bytesByName.put("limit of direct memory", limits.directBytes());
      RangeBudget budget = RangeBudget.createDefault();
      IO.println("count of ranges=" + budget.getMaxRangeCount());
      IO.println("count of topics=" + readField(RangeBudget.class, "maxStreamCount", budget));
      IO.println("count of producer IDs=" + config.dataPlane().maxProducerCount());
      IO.println("count of spans=" + config.dataPlane().maxSpanCount());
      addMetadataBudgets(budget);
      addDataPlaneBudgets();
      addNetworkBudgets();
      addGatewayBudgets();
      bytesByName.forEach((name, bytes) -> IO.println(name + "=" + bytes.longValue()));
    }

    private void addMetadataBudgets(RangeBudget budget) throws ReflectiveOperationException {
      double rangeBytes =
          readNumber(RangeBudget.class, "maxRangeCount", budget)
              * readLimit("broker.coordinator.RangeBudget.HEAP_BYTES_PER_RANGE");
      bytesByName.put(
          "heap: topics, streams and ranges",
          rangeBytes
              + rangeBytes / readLimit("broker.coordinator.RangeBudget.UNSHARED_RANGE_DIVISOR"));
      bytesByName.put(
          "heap: seals",
          rangeBytes
              / readLimit("broker.coordinator.RangeBudget.HEAP_BYTES_PER_SEAL")
              * BYTES_PER_SEAL);
      bytesByName.put(
          "heap: forced requests",
          readNumber(RangeBudget.class, "maxStreamCount", budget)
              * readLimit("broker.metadata.TopicChanges.MAX_FORCED_REQUEST_COUNT")
              * BYTES_PER_FORCED_REQUEST);
      int shardCount = config.cluster().shardCount();
      bytesByName.put(
          "heap: consumer groups",
          (long) shardCount
              * (GroupLimits.MAX_CURSOR_STEPS_PER_SHARD * BYTES_PER_CURSOR_STEP
                  + (GroupLimits.MAX_WORKERS_PER_SHARD + GroupLimits.MAX_GROUPS_PER_SHARD)
                      * BYTES_PER_WORKER_OR_GROUP));
      bytesByName.put(
          "heap: Raft logs",
          config.cluster().raft().maxPendingBytes()
              + shardCount
                  * (config.cluster().raft().snapshotThresholdBytes()
                      + readLimit("broker.consumergroup.GroupProposer.MAX_UNAPPLIED_BYTES")));
      bytesByName.put(
          "heap: metadata requests and responses",
          Limits.MAX_FRAME_BYTES
              + sumLimits(
                  "broker.cluster.routing.RequestRouter.MAX_PENDING_BYTES",
                  "broker.cluster.link.ResponseThrottle.MAX_CHARGED_BYTES",
                  "broker.cluster.link.ResponseThrottle.MAX_WAITING_BYTES"));
    }

    private void addDataPlaneBudgets() {
      DataPlaneConfig dataPlane = config.dataPlane();
      bytesByName.put(
          "heap: producer IDs",
          dataPlane.maxProducerCount()
              * readLimit("broker.producerstate.ProducerBudget.IMPORT_LIMIT_FACTOR")
              * BYTES_PER_PRODUCER);
      bytesByName.put(
          "heap: spans of sequences",
          dataPlane.maxSpanCount()
              * readLimit("broker.producerstate.SpanBudget.HARD_LIMIT_FACTOR")
              * BYTES_PER_SPAN);
      // The admission queue, the records as a leader and as a follower, and the held records.
      bytesByName.put("heap: records", dataPlane.maxBufferedBytes() * (1.5 + 1 + 1 + 0.25));
      bytesByName.put("direct: chunk cache", dataPlane.chunkCacheBytes());
      bytesByName.put(
          "heap: chunk cache",
          dataPlane.chunkCacheBytes() / readLimit("broker.delivery.Chunk.HEAP_WEIGHT"));
      bytesByName.put("direct: tail cache", config.storage().tailCacheBytes());
    }

    private void addNetworkBudgets() {
      double clientBytes =
          new SecurityOptions()
                  .createLimits(limits, config.storage().tailCacheBytes())
                  .maxBufferedBytes()
              * readLimit("runtime.netty.ClientAccounts.TOTAL_LIMIT_FACTOR");
      bytesByName.put("heap: incomplete requests", clientBytes * LARGE_ARRAY_FACTOR);
      bytesByName.put(
          "heap: subscriptions", readLimit("runtime.netty.ClientAccounts.MAX_STATE_BYTES"));
      bytesByName.put("direct: unread responses", clientBytes);
      bytesByName.put(
          "direct: transfers", readLimit("broker.replica.TransferScheduler.MAX_QUEUED_BYTES"));
      bytesByName.put(
          "direct: queues to stalled brokers",
          STALLED_PEER_COUNT
              * (2 * readLimit("broker.cluster.link.FrameChannel.MAX_QUEUED_BYTES")
                  + Limits.MAX_FRAME_BYTES
                  + sumLimits(
                      "broker.leader.FollowerLink.MAX_QUEUED_BYTES",
                      "broker.forwarding.ForwardedChannel.MAX_PEER_QUEUED_BYTES")));
    }

    private void addGatewayBudgets() {
      GatewayLimits gatewayLimits = GatewayLimits.createDefault(limits.computeMaxSocketCount());
      HttpLimits httpLimits = gatewayLimits.createHttpLimits();
      ApiLimits apiLimits = gatewayLimits.createApiLimits();
      bytesByName.put("heap: HTTP heads, bodies and responses", 3 * httpLimits.maxBufferedBytes());
      bytesByName.put("heap: HTTP produce requests", apiLimits.maxProduceBytes());
      bytesByName.put("heap: HTTP prefetched records", apiLimits.maxPrefetchedBytes());
      // A poll may find twice the records that it has waited for.
      bytesByName.put("heap: HTTP encoding", 2L * apiLimits.maxEncodingBytes());
      // A request is charged for each of its records at least twice until it has sent them.
      bytesByName.put(
          "direct: HTTP sockets",
          2 * httpLimits.maxBufferedBytes() + apiLimits.maxProduceBytes() / 2);
    }

    private static double sumLimits(String... paths) {
      return Stream.of(paths).mapToDouble(BudgetPrinter::readLimit).sum();
    }

    /** {@code path} names a static field, relative to the package {@code io.rangelog}. */
    private static double readLimit(String path) {
      int dotIndex = path.lastIndexOf('.');
      try {
        return readNumber(
            Class.forName("io.rangelog." + path.substring(0, dotIndex)),
            path.substring(dotIndex + 1),
            null);
      } catch (ReflectiveOperationException e) {
        throw new LinkageError("cannot read the limit " + path, e);
      }
    }

    private static double readNumber(Class<?> type, String fieldName, @Nullable Object instance)
        throws ReflectiveOperationException {
      return ((Number) readField(type, fieldName, instance)).doubleValue();
    }

    private static Object readField(Class<?> type, String fieldName, @Nullable Object instance)
        throws ReflectiveOperationException {
      Field field = type.getDeclaredField(fieldName);
      field.setAccessible(true);
      return field.get(instance);
    }
  }
}
