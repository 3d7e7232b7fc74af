package io.rangelog.broker.coordinator.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.archive.ArchiveStore;
import io.rangelog.broker.archive.BackupStore;
import io.rangelog.broker.coordinator.backup.SeriesGraph.Chain;
import io.rangelog.broker.proto.SeriesHeader;
import io.rangelog.protocol.ClusterIds;
import io.rangelog.protocol.proto.RestoreFromArchive;
import io.rangelog.runtime.EventLoop;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ChainSelectionTest {
  private static final long ORIGINAL_BROKER_0 = 1L << 40;
  private static final long REBOOTED_BROKER_0 = 2L << 40;
  private static final long ORIGINAL_BROKER_1 = 3L << 40;
  private static final long DRILL_BROKER_0 = 4L << 40;
  private static final long DRILL_BROKER_1 = 5L << 40;

  private final Scheduler scheduler = new Scheduler(1);
  private final EventLoop loop = scheduler.createProcess("broker").createLoop("backup");
  private final SimulatedObjectStore objects =
      new SimulatedObjectStore(scheduler, new SplittableRandom(1));
  private final ArchiveStore archive =
      new ArchiveStore(objects.createQueue(), _ -> objects)
          .selectSource(RestoreFromArchive.newBuilder().setSourceClusterId(1).build());

  @Test
  void valueThatAnotherShardOffersSelectsTheSameCluster() {
    objects.putObject(ClusterIds.formatId(1) + "/brokers/0", new byte[1]);
    publishChain(0, 11, REBOOTED_BROKER_0, ORIGINAL_BROKER_1);
    publishChain(0, 12, DRILL_BROKER_0, DRILL_BROKER_1);
    Chain original = publishChain(1, 21, ORIGINAL_BROKER_0, ORIGINAL_BROKER_1);
    Chain drill = publishChain(1, 22, DRILL_BROKER_1);
    List<Chain> chains = List.of(original, drill);

    assertThat(selectChain(chains, REBOOTED_BROKER_0)).contains(original);
    assertThat(selectChain(chains, DRILL_BROKER_0)).contains(drill);
    assertThat(selectChain(chains, 6L << 40)).isEmpty();
  }

  private Optional<Chain> selectChain(List<Chain> chains, long branch) {
    return awaitResult(
        ChainSelection.selectChain(
            openStore(1), chains, RestoreFromArchive.newBuilder().setBranch(branch).build()));
  }

  private Chain publishChain(int shard, long number, Long... incarnations) {
    BackupStore.Series series =
        new BackupStore.Series(number, /* branch= */ 0, /* generation= */ 0);
    SeriesHeader header =
        SeriesHeader.newBuilder().setDepth(1).addAllIncarnations(List.of(incarnations)).build();
    awaitResult(openStore(shard).publishSeries(series, header));
    return new Chain(
        List.of(new SeriesNode(series, header, List.of(new BackupStore.PointKey("point", 1)))));
  }

  private BackupStore openStore(int shard) {
    return new BackupStore(archive, loop, shard, /* objectBytes= */ 1 << 20);
  }

  private <T> T awaitResult(CompletableFuture<T> future) {
    scheduler.runFor(Duration.ofSeconds(1).toNanos());
    return future.resultNow();
  }
}
