package io.rangelog.simulator.scripted;

import static io.rangelog.simulator.scripted.UncheckedCluster.TOPIC;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.Admin;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.SequencedProducer;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.protocol.proto.RestoreFromArchive;
import io.rangelog.simulator.cluster.SimulatedArchive;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An operation that makes a request per archived stream takes minutes on a long history. */
class ArchiveRequestCountTest {
  /** Exceeds the 64 streams whose checksums a restore verifies. */
  private static final int STREAM_COUNT = 80;

  private static final String SOURCE_URI = "source";

  private final UncheckedCluster cluster = BackupSteps.startCluster(/* seed= */ 1, 3);
  private final List<String> requestedKeys = new ArrayList<>();

  @Test
  void keyReadAfterTheHistoryTakesFewerRequestsThanStreams() {
    archiveStreams();

    readAbsentKey(StartPosition.after(cluster.resolveEndCursor()));

    assertThat(requestedKeys.size()).isLessThan(STREAM_COUNT);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/costs-grow-with-archived-streams.md",
      withExceptions = AssertionError.class)
  void keyReadOfTheWholeHistoryTakesFewerRequestsThanStreams() {
    archiveStreams();

    readAbsentKey(StartPosition.earliest());

    assertThat(requestedKeys.size()).isLessThan(STREAM_COUNT);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/costs-grow-with-archived-streams.md",
      withExceptions = AssertionError.class)
  void restoreDoesNotRequestEachArchivedObject() {
    archiveStreams();
    RestoreFromArchive.Builder request = cluster.replaceCluster(3).setUri(SOURCE_URI);
    cluster.getArchive().addSource(SOURCE_URI, createRecordingStore());

    BackupSteps.restoreCluster(cluster, request);

    assertThat(requestedKeys.stream().filter(key -> key.endsWith(".parquet")).distinct().count())
        .isLessThan(STREAM_COUNT);
  }

  /** Each stream has one record of {@link Keys#LOWER}, and owns all keys. */
  private void archiveStreams() {
    Admin admin = cluster.getAdmin();
    cluster.await(admin.forceOperationsAsync(TOPIC, ForceOperations.Kind.MERGE, 1));
    SequencedProducer producer = cluster.createProducer(cluster.createHost());
    for (int sequence = 0; sequence < STREAM_COUNT; sequence++) {
      cluster.await(UncheckedCluster.startSend(producer, sequence, Keys.LOWER));
      cluster.await(admin.forceOperationsAsync(TOPIC, ForceOperations.Kind.HANDOFF, 1));
    }
    cluster.runForSeconds(90);
    assertThat(BackupSteps.listKeys(cluster, ".parquet")).hasSize(STREAM_COUNT);
  }

  private void readAbsentKey(StartPosition start) {
    List.of(0, 1, 2).forEach(id -> cluster.getArchive().setView(id, createRecordingStore()));
    ConsumerOptions options =
        ConsumerOptions.createDefault().withKey(Keys.UPPER.getBytes(UTF_8)).withStopAtEnd(true);
    assertThat(new ResumingConsumer(cluster.createHost(), TOPIC, start, options).pollValues())
        .isEmpty();
  }

  private RoutedObjectStore createRecordingStore() {
    return new RoutedObjectStore(
        (call, key) -> {
          if (call == RoutedObjectStore.Call.GET && SimulatedArchive.isStreamKey(key)) {
            requestedKeys.add(key);
          }
          return cluster.getArchive().getStore();
        });
  }
}
