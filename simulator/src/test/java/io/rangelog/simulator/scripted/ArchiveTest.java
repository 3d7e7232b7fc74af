package io.rangelog.simulator.scripted;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.proto.StreamCommand;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.proto.Health;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.simulated.SimulatedObjectStore;
import io.rangelog.simulator.observation.ClusterListener;
import io.rangelog.simulator.observation.StreamModel;
import io.rangelog.simulator.scenario.ArchivePlan;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Uploads, releases and deletions under all checkers. */
class ArchiveTest {
  /** A stream then has more chunks than a flush serves from memory. */
  private static final int SMALL_CHUNK_BYTES = 256;

  @SeededTest
  void releasedHistoryIsOnNoDiskAndIsReadFromAnyCursor(long seed) {
    ScriptedRun run = startRun(new RunBuilder(ArchivePlan.FIRST_SEED + seed));
    TestConsumer slowConsumer = run.startConsumer(0);
    slowConsumer.setMaxRecordCount(10);
    StreamModel stream = closeStream(run);
    setLocalRetention(run, Duration.ofSeconds(5));

    waitForRelease(run, stream);
    slowConsumer.setMaxRecordCount(Integer.MAX_VALUE);

    assertThat(run.finish()).hasSize(200);
    assertThat(listProblems(run)).isEmpty();
  }

  @SeededTest
  void outageOfTheStoreKeepsCopiesAndIsReported(long seed) {
    ScriptedRun run = startRun(new RunBuilder(ArchivePlan.FIRST_SEED + seed));
    StreamModel archived = closeStream(run);
    waitForArchive(run, archived);
    run.getArchive().getStore().setFailureProbability(1);
    setLocalRetention(run, Duration.ofSeconds(5));
    TestProducer producer = run.startProducer("live");
    TestConsumer consumer = run.startConsumer(0);
    producer.startTraffic(Keys.ALL, Duration.ofMillis(100));
    run.runFor(Duration.ofSeconds(30));

    assertThat(run.getModel().getStreams())
        .filteredOn(StreamModel::isClosed)
        .hasSizeGreaterThan(2)
        .allMatch(stream -> stream.getMetadata().replicas().size() == 3);
    assertThat(listProblems(run))
        .anyMatch(
            finding ->
                finding.getKind() == Health.Finding.Kind.ARCHIVE_FAILING
                    && finding.getError().contains("injected timeout"));
    producer.stopTraffic();
    run.runFor(Duration.ofSeconds(1));
    TestConsumer.assertMaxDelay(List.of(consumer), producer, Duration.ofMillis(500));

    run.getArchive().endFaults();
    waitForRelease(run, archived);
    run.finish();
  }

  @SeededTest
  void damagedArchiveIsUploadedAgainBeforeTheRelease(long seed) {
    ScriptedRun run = startRun(new RunBuilder(ArchivePlan.FIRST_SEED + seed));
    StreamModel stream = closeStream(run);
    waitForArchive(run, stream);
    long damagedId = stream.getMetadata().archiveId();
    List<String> damagedKeys = run.getArchive().listKeys(stream.getStreamId());
    run.getArchive().getStore().damageObject(damagedKeys.getFirst(), 100);
    setLocalRetention(run, Duration.ofSeconds(5));

    waitForRelease(run, stream);

    assertThat(stream.getMetadata().archiveId()).isNotEqualTo(damagedId);
    run.pollUntil(
        "deletion", () -> Collections.disjoint(run.getArchive().listStreamKeys(), damagedKeys));
    assertThat(run.finish()).hasSize(200);
  }

  @SeededTest
  void uploadOfACrashedBrokerIsRepeatedAndLeavesNoObject(long seed) {
    ScriptedRun run = startRun(new RunBuilder(ArchivePlan.FIRST_SEED + seed));
    StreamModel stream = closeStream(run);
    run.waitUntil("an object", () -> !run.getArchive().listKeys(stream.getStreamId()).isEmpty());
    List<String> abandonedKeys = run.getArchive().listKeys(stream.getStreamId());
    assertThat(stream.getMetadata().isArchived()).isFalse();
    for (int brokerId : stream.getInitialBrokerIds()) {
      run.getBroker(brokerId).crash();
      run.getBroker(brokerId).start();
    }

    waitForArchive(run, stream);

    run.pollUntil(
        "deletion", () -> Collections.disjoint(run.getArchive().listStreamKeys(), abandonedKeys));
    assertThat(run.finish()).hasSize(200);
  }

  @SeededTest
  void keyReadUsesTheIndexAndSurvivesAnOutageWhileCopiesExist(long seed) {
    ScriptedRun run =
        startRun(
            new RunBuilder(ArchivePlan.FIRST_SEED + seed)
                .setRollSizeBytes(256 << 10)
                .setMaxReadBytes(SMALL_CHUNK_BYTES));
    waitForArchive(run, closeStream(run));
    run.runFor(Duration.ofSeconds(2));
    SimulatedObjectStore store = run.getArchive().getStore();
    long startBytes = store.getReadBytes();

    assertThat(readKey(run, Keys.LOWER)).hasSize(50);
    assertThat(store.getReadBytes()).isGreaterThan(startBytes);

    store.setFailureProbability(1);
    assertThat(readKey(run, Keys.UPPER)).hasSize(50);
    assertThat(run.finish()).hasSize(200);
  }

  @Test
  void keyReadSkipsTheStreamsWhoseFiltersExcludeItsKey() {
    int streamCount = Integer.getInteger("rangelog.streamCount", 60);
    ScriptedRun run = new RunBuilder(ArchivePlan.FIRST_SEED + 1).setBrokerCount(3).start();
    TestProducer producer = run.startProducer("producer");
    StreamModel stream = run.getOwner(Keys.LOWER);
    for (int index = 0; index < streamCount; index++) {
      stream = run.getOwner(Keys.LOWER);
      producer.sendAndWait(index % (streamCount / 3) == 7 ? Keys.UPPER : Keys.LOWER);
      run.handOff(Keys.LOWER, stream.getInitialBrokerIds().reversed());
    }
    setLocalRetention(run, Duration.ofSeconds(5));
    waitForRelease(run, stream);
    long delayNanos = Duration.ofMillis(20).toNanos();
    run.getArchive().getStore().setDelayNanos(delayNanos, delayNanos);
    Set<Long> visitedStreamIds = new HashSet<>();
    run.getModel()
        .addListener(
            new ClusterListener() {
              @Override
              public void onCommand(int coordinatorId, int brokerId, StreamCommand command) {
                if (command.getArchive().getAction() == StreamCommand.Archive.Action.SERVE) {
                  visitedStreamIds.add(command.getStream().getStreamId());
                }
              }
            });

    TestConsumer consumer =
        run.startConsumer(
            0,
            StartPosition.earliest(),
            ConsumerOptions.createDefault()
                .withKey(Keys.UPPER.getBytes(UTF_8))
                .withStopAtEnd(true));
    run.waitUntil("the end of the key's history", consumer::isAtEnd);

    assertThat(consumer.getRecords()).hasSize(3);
    assertThat(visitedStreamIds).hasSizeBetween(3, streamCount / 10);
  }

  @SeededTest
  void keyReadOfALocalCopyDoesNotWaitForAHungStore(long seed) {
    ScriptedRun run =
        startRun(
            new RunBuilder(ArchivePlan.FIRST_SEED + seed)
                .setRollSizeBytes(256 << 10)
                .setMaxReadBytes(SMALL_CHUNK_BYTES));
    waitForArchive(run, closeStream(run));
    long hangNanos = Duration.ofMinutes(1).toNanos();
    run.getArchive().getStore().setDelayNanos(hangNanos, hangNanos);

    assertThat(readKey(run, Keys.LOWER)).hasSize(50);
  }

  @SeededTest
  void storeThatTheBrokersDoNotShareIsReportedAndReleasesNothing(long seed) {
    ScriptedRun run = startRun(new RunBuilder(ArchivePlan.FIRST_SEED + seed));
    SimulatedObjectStore store = run.getArchive().getStore();
    // Each broker then sees at most one marker.
    store.listKeys("").forEach(store::deleteObject);
    store.setPutListener(
        key ->
            store.listKeys("").stream()
                .filter(other -> other.contains("/brokers/") && !other.equals(key))
                .forEach(store::deleteObject));
    run.runFor(Duration.ofSeconds(10));
    setLocalRetention(run, Duration.ofSeconds(5));
    StreamModel stream = closeStream(run);
    run.runFor(Duration.ofSeconds(20));

    assertThat(listHolderIds(run, stream)).hasSize(3);
    assertThat(listProblems(run))
        .anyMatch(finding -> finding.getError().contains("shared storage"));
  }

  @SeededTest
  void replacedDiskReceivesNoArchivedStream(long seed) {
    ScriptedRun run = startRun(new RunBuilder(ArchivePlan.FIRST_SEED + seed));
    StreamModel stream = closeStream(run);
    waitForArchive(run, stream);
    List<Integer> holderIds = stream.getInitialBrokerIds();
    run.getBroker(holderIds.getFirst()).wipeDisk();
    run.getBroker(holderIds.getFirst()).start();
    run.runFor(Duration.ofSeconds(30));

    assertThat(listHolderIds(run, stream))
        .containsExactlyInAnyOrderElementsOf(holderIds.subList(1, 3));
    assertThat(listProblems(run)).isEmpty();
    assertThat(run.finish()).hasSize(200);
  }

  @SeededTest
  void expiryAndTopicDeletionRemoveAllObjects(long seed) {
    ScriptedRun run =
        startRun(
            new RunBuilder(ArchivePlan.FIRST_SEED + seed).setRetention(Duration.ofSeconds(30)));
    StreamModel expiring = closeStream(run);
    waitForArchive(run, expiring);
    run.waitUntil("expiry", expiring::isRemoved);
    assertThat(run.getArchive().listKeys(expiring.getStreamId())).isNotEmpty();
    run.pollUntil("deletion", () -> run.getArchive().listKeys(expiring.getStreamId()).isEmpty());

    waitForArchive(run, closeStream(run));
    run.getModel().getHistory().addDeletionRequest(run.getTopic().name());
    run.await(run.getAdmin().deleteTopicAsync(run.getTopic().name()));
    run.getBroker(run.getCoordinatorId()).crash();

    run.pollUntil("deletion", () -> run.getArchive().listStreamKeys().isEmpty());
  }

  private static ScriptedRun startRun(RunBuilder builder) {
    return builder.setRepairDelay(Duration.ofSeconds(5)).setSnapshotThresholdBytes(256).start();
  }

  /** Appends 200 records to the topic's stream, and closes it. */
  private static StreamModel closeStream(ScriptedRun run) {
    StreamModel stream = run.getOwner(Keys.LOWER);
    run.startProducer("producer-" + stream.getStreamId()).sendBacklog(50);
    run.handOff(Keys.LOWER, stream.getInitialBrokerIds().reversed());
    return stream;
  }

  private static List<String> readKey(ScriptedRun run, String key) {
    ConsumerOptions options =
        ConsumerOptions.createDefault().withKey(key.getBytes(UTF_8)).withStopAtEnd(true);
    return new ResumingConsumer(
            run.createClient(config -> config),
            run.getTopic().name(),
            StartPosition.earliest(),
            options)
        .pollValues();
  }

  private static void setLocalRetention(ScriptedRun run, Duration retention) {
    TopicSettings settings =
        TopicSettings.newBuilder().setLocalRetentionMillis(retention.toMillis()).build();
    run.await(run.getAdmin().alterTopicAsync(run.getTopic().name(), settings));
  }

  private static void waitForArchive(ScriptedRun run, StreamModel stream) {
    run.waitUntil("the archive of " + stream, () -> stream.getMetadata().isArchived());
  }

  private static void waitForRelease(ScriptedRun run, StreamModel stream) {
    run.pollUntil("the release of " + stream, () -> listHolderIds(run, stream).isEmpty());
  }

  private static List<Integer> listHolderIds(ScriptedRun run, StreamModel stream) {
    return IntStream.range(0, run.getScenario().brokerCount())
        .filter(id -> stream.getDurablePosition(id) > 0)
        .boxed()
        .toList();
  }

  private static List<Health.Finding> listProblems(ScriptedRun run) {
    Health health = run.await(run.getAdmin().getHealthWithoutAsync(List.of()));
    return Stream.concat(health.getFindingsList().stream(), health.getAdvisoriesList().stream())
        .toList();
  }
}
