package io.rangelog.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.proto.ReplicaStatus;
import io.rangelog.broker.proto.ReplicaStatus.State;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Complete copies, of which a broker keeps only the catalog entry in memory. */
class UnloadedReplicaTest extends DataPlaneFixture {
  private static final long CHECKPOINT_MILLIS = 35_000;
  private static final long OPEN_MARKER_BLOCK_BYTES = 60;

  @Test
  void unloadedCopyIsReportedReadCopiedAndDeleted() {
    TestStream stream = openStream(ALL, a, b, c);
    TestClient.createProducer(this, a).sendAndWait(LOWER_KEY, 0);
    long endPosition = stream.fence(a);
    stream.close(stream.replicas, endPosition, createRun(ALL, 0, endPosition));
    runForMillis(CHECKPOINT_MILLIS);

    long dataBytes = a.disk.getFileSizeBytes(listDataFiles(a).getFirst());
    assertThat(stream.getStatuses(a, State.COMPLETE))
        .hasSizeGreaterThan(2)
        .extracting(ReplicaStatus::getSizeBytes)
        .containsOnly(dataBytes - OPEN_MARKER_BLOCK_BYTES);
    TestClient consumer = TestClient.createConsumer(this, a, stream, ALL, 0);
    waitUntil(() -> consumer.position == endPosition);
    assertThat(consumer.values).containsExactly(0L);
    stream.close(List.of(d), endPosition, createRun(ALL, 0, endPosition));
    waitUntil(() -> !stream.getStatuses(d, State.COMPLETE).isEmpty());

    runForMillis(CHECKPOINT_MILLIS);
    stream.delete(b);
    runForMillis(100);
    b.replicaStatuses.clear();
    runForMillis(CHECKPOINT_MILLIS);
    assertThat(listDataFiles(b)).isEmpty();
    assertThat(b.replicaStatuses).isEmpty();
  }

  @Test
  void completeCopyTakesLessThan256BytesOfHeap() {
    int streamCount = 20_000;
    for (int i = 0; i < streamCount; i++) {
      long position = (1L << 60) + i;
      new TestStream(a, b, c).close(List.of(a), 0, createRun(ALL, position, position));
    }
    runForMillis(CHECKPOINT_MILLIS);
    d.losePower();
    d.disk.loadSnapshot(a.disk.takeSnapshot());
    long initialBytes = measureLiveHeapBytes();

    d.start();
    runForMillis(1000);
    assertThat(d.replicaStatuses).extracting(ReplicaStatus::getState).containsOnly(State.COMPLETE);
    assertThat((measureLiveHeapBytes() - initialBytes) / streamCount).isLessThan(256);
  }

  private static List<String> listDataFiles(TestDataNode node) {
    return node.disk.listFiles().stream().filter(name -> name.endsWith(".data")).toList();
  }

  private static long measureLiveHeapBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
