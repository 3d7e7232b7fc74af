package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.rangelog.broker.cluster.UnreadableRangeResolver;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.UnreadableFileException;
import io.rangelog.simulated.SimulatedProcess;
import io.rangelog.simulator.cluster.BrokerHost;
import io.rangelog.simulator.observation.StreamModel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sectors that a broker has to read at its start, and cannot. */
class UnreadableDiskTest {
  private final ScriptedRun run = new RunBuilder(1).setBrokerCount(3).start();
  private final List<Integer> replicaIds = run.selectReplicas(1);
  private final StreamModel stream = run.handOff(Keys.UPPER, replicaIds);
  private final TestProducer producer = run.startProducer("producer");
  private final BrokerHost broker = run.getBroker(replicaIds.getFirst());
  private long diskGenerationId;

  private record Sector(String fileName, long offset) {}

  @ParameterizedTest
  @ValueSource(strings = {"wal-.*", "manifest", "catalog-.*", "state-raft-shard-0-.*", "stream"})
  void brokerWithAnUnreadableSectorStartsAndIsRepaired(String filePattern) throws IOException {
    Sector sector = writeRecordsAndCrash(filePattern);
    broker.getDisk().makeSectorUnreadable(sector.fileName(), sector.offset());
    run.getModel().recordDiskLoss(broker.getBrokerId());

    AtomicBoolean readable = startResolver();
    run.waitUntil("the erasure", readable::get);
    broker.start();

    run.waitUntil("the recovery", stream::isClosed);
    run.pollUntil(
        "health ok",
        () -> run.await(run.getAdmin().getHealthWithoutAsync(List.of())).getFindingsCount() == 0);
    run.runFor(DiskFiles.CHECKPOINT_DELAY);
    assertThat(DiskFiles.readDataFile(broker, stream))
        .startsWith(DiskFiles.readDataFile(run.getBroker(replicaIds.getLast()), stream));
    assertThat(run.finish()).containsExactlyInAnyOrderElementsOf(producer.getRecords());
  }

  @ParameterizedTest
  @ValueSource(strings = {"wal-.*", "manifest", "stream"})
  void sectorIsKeptWhileTheClusterNeedsItsBroker(String filePattern) throws IOException {
    Sector sector = writeRecordsAndCrash(filePattern);
    BrokerHost other = run.getBroker(replicaIds.getLast());
    other.crash();
    broker.getDisk().injectReadError(sector.fileName(), sector.offset());
    byte[] expected = DiskFiles.readFile(broker, sector.fileName());

    AtomicBoolean readable = startResolver();
    run.runFor(Duration.ofSeconds(60));
    assertThat(readable).isFalse();
    broker.getDisk().clearReadErrors(sector.fileName());
    run.waitUntil("a successful read", readable::get);

    assertThat(DiskFiles.readFile(broker, sector.fileName())).isEqualTo(expected);
    broker.start();
    other.start();
    assertThat(findDiskGenerationId()).isEqualTo(diskGenerationId);
    assertThat(run.finish()).containsExactlyInAnyOrderElementsOf(producer.getRecords());
  }

  @Test
  void brokerWithAnUnreadableSectorOfAStreamStaysDownWhileAnotherBrokerIs() throws IOException {
    Sector sector = writeRecordsAndCrash("stream");
    run.getBroker(replicaIds.getLast()).crash();
    broker.getDisk().makeSectorUnreadable(sector.fileName(), sector.offset());
    run.getModel().recordDiskLoss(broker.getBrokerId());

    AtomicBoolean readable = startResolver();
    run.runFor(Duration.ofSeconds(60));
    assertThat(readable).isFalse();

    run.getBroker(replicaIds.getLast()).start();
    run.waitUntil("the erasure of the sector", readable::get);
    broker.start();
    assertThatNoException().isThrownBy(() -> run.await(run.getAdmin().listTopicsAsync()));
  }

  /** Returns a sector that holds acknowledged records or metadata. */
  private Sector writeRecordsAndCrash(String filePattern) {
    producer.sendBacklog(20);
    run.runFor(DiskFiles.CHECKPOINT_DELAY);
    String dataFileName = DiskFiles.findDataFile(broker, stream);
    long checkpointedBytes = broker.getDisk().getFileSizeBytes(dataFileName);
    producer.sendAndWait(Keys.UPPER);
    run.runFor(Duration.ofMillis(50));
    diskGenerationId = findDiskGenerationId();
    broker.crash();
    return switch (filePattern) {
      case "stream" -> new Sector(dataFileName, checkpointedBytes - 1);
      case "wal-.*" -> {
        String name =
            broker.getDisk().listRecentSyncs().stream()
                .flatMap(List::stream)
                .filter(syncedName -> syncedName.matches(filePattern))
                .findFirst()
                .orElseThrow();
        yield new Sector(name, broker.getDisk().getLastSyncedOffset(name));
      }
      default -> new Sector(DiskFiles.findFile(broker, filePattern), 0);
    };
  }

  private long findDiskGenerationId() {
    return Objects.requireNonNull(broker.getRunningBroker()).storage().getDiskGeneration().getId();
  }

  /** Does what {@code broker run} does, and returns whether the storage may be opened again. */
  private AtomicBoolean startResolver() throws IOException {
    UncheckedIOException failure = catchThrowableOfType(UncheckedIOException.class, broker::start);
    assertThat(failure).hasCauseInstanceOf(UnreadableFileException.class);
    broker.crash();
    SimulatedProcess process = run.createProcess(broker.getHost());
    EventLoop loop = process.createLoop("control");
    AtomicBoolean readable = new AtomicBoolean();
    new UnreadableRangeResolver(
            run.getScenario().createBrokerConfig(broker.getBrokerId()).cluster(),
            loop,
            run.getNetwork().attach(process),
            broker.getDisk().mount(loop, Assertions::fail),
            (UnreadableFileException) Objects.requireNonNull(failure.getCause()))
        .start(() -> readable.set(true));
    return readable;
  }
}
