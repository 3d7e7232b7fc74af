package io.rangelog.broker.dataplane.producerstate.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.dataplane.common.DataContext;
import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.broker.dataplane.common.TransferClient;
import io.rangelog.broker.dataplane.producerstate.table.ProducerBudget;
import io.rangelog.broker.dataplane.producerstate.table.ProducerState;
import io.rangelog.broker.dataplane.producerstate.table.ProducerTable;
import io.rangelog.broker.proto.Operation;
import io.rangelog.broker.proto.ProducerStatePage;
import io.rangelog.broker.proto.TransferRequest;
import io.rangelog.broker.proto.TransferRequest.FetchProducerState;
import io.rangelog.broker.proto.TransferResponse;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.ProducerId;
import io.rangelog.protocol.ProducerSummary;
import io.rangelog.protocol.SpanSet;
import io.rangelog.protocol.proto.BrokerEndpoint;
import io.rangelog.protocol.proto.BrokerIdentity;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.version.FeatureGate;
import io.rangelog.protocol.version.FeatureVersion;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.Network;
import io.rangelog.runtime.SharedHeapBudget;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedDisk;
import io.rangelog.simulated.SimulatedNetwork;
import io.rangelog.simulated.SimulatedProcess;
import io.rangelog.storage.Storage;
import io.rangelog.storage.StorageConfig;
import io.rangelog.storage.engine.LogStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Copies the table of many active producers, in virtual time, from three equal sources. */
class LargeTableCopyTest {
  private static final int PRODUCER_COUNT = 500_000;
  private static final int CHANGED_ROWS_PER_MILLI = 50;
  private static final int TARGET_BROKER_ID = 0;
  private static final long MILLI_NANOS = 1_000_000;

  private final Scheduler scheduler = new Scheduler(1);
  private final SimulatedNetwork network = new SimulatedNetwork(scheduler);
  private final DataPlaneConfig config = DataPlaneConfig.createDefault();
  private final FeatureGate features = FeatureGate.createAt(FeatureVersion.NEWEST);
  private final SimulatedProcess sourceProcess = scheduler.createProcess("source");
  private final EventLoop sourceLoop = sourceProcess.createLoop("data");
  private final ProducerState source =
      new ProducerState(config, new ProducerBudget(config), 1, sourceLoop, () -> {});
  private final List<BrokerEndpoint> endpoints = startSources();
  private final CoverageFetcher fetcher = createFetcher();
  private final int[] sequenceCounts = new int[PRODUCER_COUNT];
  private int fullScanCount;
  private int maxPageBytes;

  @ParameterizedTest
  @CsvSource({"100, 4000, 700", "300, 10000, 2500"})
  void longRoundTripsNeitherRepeatTheCopyNorReachThePrepareTimeout(
      long roundTripMillis, long maxPrepareMillis, long maxOpenMillis) {
    startProducers(roundTripMillis);

    long prepareMillis = fetchCoverage(createPrepare());
    // The Prepare also waits for a follower.
    scheduler.runFor(1000 * MILLI_NANOS);
    source.addCoverage(HashInterval.ALL, 1, 2);
    int[] countsAtEnd = sequenceCounts.clone();
    Operation.Builder open = Operation.newBuilder().setInterval(HashInterval.ALL.toProto());
    open.getOpenBuilder().setStartPosition(2).addAllSources(endpoints);
    long openMillis = fetchCoverage(open.build());

    assertThat(fullScanCount).isEqualTo(1);
    assertThat(prepareMillis).isLessThan(maxPrepareMillis);
    assertThat(openMillis).isLessThan(maxOpenMillis);
    ProducerTable table = fetcher.getState().getTable();
    assertThat(IntStream.range(0, PRODUCER_COUNT))
        .allMatch(
            index ->
                table.getStatus(new ProducerId(0, index), countsAtEnd[index] - 1)
                    == ProducerTable.SequenceStatus.STORED);
  }

  @Test
  void shortRoundTripsKeepTheImportTasksOfAFullScanSmall() {
    startProducers(0);

    fetchCoverage(createPrepare());

    assertThat(maxPageBytes).isLessThan(2 * config.producerPageBytes());
  }

  @ParameterizedTest
  @CsvSource({"30, 0", "15, 1"})
  void lateLocalReplicaCausesACopyOnlyOnceItStandsStill(
      long lastLocalPosition, int expectedScanCount) {
    ProducerState local = fetcher.getState();
    for (int index = 0; index < PRODUCER_COUNT / 2; index++) {
      local.addSummary(new ProducerSummary(new ProducerId(0, index), 0, new SpanSet()), 0);
    }
    source.addCoverage(HashInterval.ALL, 0, 30);
    for (long position = 1; position <= lastLocalPosition; position++) {
      long throughPosition = position;
      sourceLoop.schedule(
          position * DataPlaneConfig.TICK_NANOS,
          () -> local.addCoverage(HashInterval.ALL, 0, throughPosition));
    }
    Operation.Builder open = Operation.newBuilder().setInterval(HashInterval.ALL.toProto());
    open.getOpenBuilder()
        .setStartPosition(30)
        .addSources(BrokerEndpoint.newBuilder().setBrokerId(TARGET_BROKER_ID))
        .addAllSources(endpoints);

    long openMillis = fetchCoverage(open.build());

    assertThat(fullScanCount).isEqualTo(expectedScanCount);
    assertThat(openMillis).isLessThan(100 * lastLocalPosition + 900);
  }

  private void startProducers(long roundTripMillis) {
    network.setExtraLatency("source", roundTripMillis * MILLI_NANOS / 2);
    IntStream.range(0, PRODUCER_COUNT).forEach(this::addSequence);
    source.addCoverage(HashInterval.ALL, 0, 1);
    sourceLoop.scheduleRepeating(
        MILLI_NANOS,
        () ->
            sourceLoop
                .getRandom()
                .ints(CHANGED_ROWS_PER_MILLI, 0, PRODUCER_COUNT)
                .forEach(this::addSequence));
  }

  private void addSequence(int producerIndex) {
    SpanSet sequences = new SpanSet();
    sequences.add(sequenceCounts[producerIndex]++);
    source.addSummary(new ProducerSummary(new ProducerId(0, producerIndex), 0, sequences), 0);
  }

  private Operation createPrepare() {
    Operation.Builder prepare = Operation.newBuilder().setInterval(HashInterval.ALL.toProto());
    prepare.getPrepareBuilder().addAllSources(endpoints);
    return prepare.build();
  }

  /** Returns the milliseconds until the state was in memory. */
  private long fetchCoverage(Operation operation) {
    long startNanos = sourceLoop.getMonotonicNanos();
    AtomicBoolean isCovered = new AtomicBoolean();
    fetcher.fetchLeaderCoverage(operation, () -> true, () -> isCovered.set(true), () -> {});
    assertThat(scheduler.runUntil(isCovered::get, 600_000 * MILLI_NANOS)).isTrue();
    return (sourceLoop.getMonotonicNanos() - startNanos) / MILLI_NANOS;
  }

  private List<BrokerEndpoint> startSources() {
    Network sourceNetwork = network.attach(sourceProcess);
    List<BrokerEndpoint> sources = new ArrayList<>();
    for (int brokerId = 1; brokerId <= 3; brokerId++) {
      String address = "source:" + brokerId;
      sourceNetwork.listen(address, _ -> new Network.Accept(sourceLoop, PageServer::new));
      sources.add(BrokerEndpoint.newBuilder().setBrokerId(brokerId).setAddress(address).build());
    }
    return sources;
  }

  private CoverageFetcher createFetcher() {
    SimulatedProcess process = scheduler.createProcess("target");
    EventLoop loop = process.createLoop("data");
    Storage storage =
        LogStorage.open(
            StorageConfig.createDefault(),
            new SimulatedDisk(scheduler.splitRandom()).mount(loop, Assertions::fail),
            loop);
    DataContext context =
        new DataContext(
            config,
            loop,
            network.attach(process),
            storage,
            new SharedHeapBudget(),
            features,
            1,
            BrokerIdentity.getDefaultInstance(),
            null);
    return new CoverageFetcher(
        context,
        new TransferClient(context),
        new ProducerBudget(config),
        1,
        storage.openStateLog("producers", loop));
  }

  private final class PageServer implements ConnectionHandler {
    private final Connection connection;

    PageServer(Connection connection) {
      this.connection = connection;
    }

    @Override
    public void onFrame(FrameType type, byte[] payload) {
      TransferRequest request = Messages.parse(TransferRequest.parser(), payload);
      FetchProducerState scan = request.getFetchProducerState();
      ProducerStatePage page = source.exportPage(scan);
      if (!scan.getBlocksOnly()) {
        fullScanCount += page.hasScanStart() ? 1 : 0;
        maxPageBytes = Math.max(maxPageBytes, page.getEntries().size());
      }
      connection.send(
          FrameType.TRANSFER_RESPONSE,
          TransferResponse.newBuilder().setRequestId(request.getRequestId()).setPage(page).build());
    }

    @Override
    public void onClose(Failure failure) {}
  }
}
