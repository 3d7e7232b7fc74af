package io.rangelog.broker.coordinator.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.archive.ArchiveStore;
import io.rangelog.broker.archive.BackupStore;
import io.rangelog.broker.metadata.ArchiveRef;
import io.rangelog.broker.metadata.proto.ArchiveGeneration;
import io.rangelog.broker.proto.RestorePoint;
import io.rangelog.protocol.ClusterIds;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SourceRelocationTest {
  private static final String SOURCE_PREFIX = ClusterIds.formatId(1) + "/";
  private static final String MARKER_KEY = SOURCE_PREFIX + "brokers/0";
  private static final int RESTORED_GENERATION = 7;

  private final Scheduler scheduler = new Scheduler(1);
  private final SimulatedObjectStore copy =
      new SimulatedObjectStore(scheduler, new SplittableRandom(1));

  @Test
  void sourceMovesOnlyToACopyWithItsMarkersAndManifests() {
    ArchiveRef archive = ArchiveRef.fromParts(5, 0, 9);
    assertThat(selectUri(archive)).isEqualTo("original");
    copy.putObject(MARKER_KEY, new byte[1]);
    assertThat(selectUri(archive)).isEqualTo("original");
    copy.putObject(SOURCE_PREFIX + "00000000/manifests/00/" + archive, new byte[1]);
    assertThat(selectUri(archive)).isEqualTo("copy");
  }

  @Test
  void sourceOfARestoredTailDoesNotMoveToACopyWithoutItsPoint() {
    copy.putObject(MARKER_KEY, new byte[1]);

    assertThat(selectUri(ArchiveRef.fromParts(5, RESTORED_GENERATION, 9))).isEqualTo("copy");
    assertThat(selectUri(ArchiveRef.createRestoredTail(5, RESTORED_GENERATION)))
        .isEqualTo("original");
  }

  /** Returns the URI of the earlier source, for a point whose only stream has {@code archive}. */
  private String selectUri(ArchiveRef archive) {
    RestorePoint.Builder point = RestorePoint.newBuilder();
    point
        .getShardBuilder()
        .getArchiveBuilder()
        .addLaterGenerationsBuilder()
        .setId(RESTORED_GENERATION)
        .getSourceBuilder()
        .setPointKey(SOURCE_PREFIX + "point")
        .getRequestBuilder()
        .setUri("original")
        .setSourceClusterId(1);
    point
        .addTopicsBuilder()
        .addChangedStreamsBuilder()
        .setStreamId(archive.streamId())
        .setArchiveId(archive.archiveId());
    BackupStore store =
        new BackupStore(
            new ArchiveStore(copy.createQueue(), _ -> copy),
            scheduler.createProcess("broker").createLoop("backup"),
            /* shard= */ 0,
            /* objectBytes= */ 1 << 20);
    LoadedPoint loaded = new LoadedPoint("", point.build(), new TailIndex(), List.of(), Map.of());

    CompletableFuture<List<ArchiveGeneration>> generations =
        new SourceRelocation(store, loaded, "copy").relocateSources();
    scheduler.runFor(Duration.ofSeconds(1).toNanos());

    return generations.resultNow().getFirst().getSource().getRequest().getUri();
  }
}
