package io.rangelog.broker;

import static io.rangelog.protocol.ProduceOutcome.DUPLICATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.proto.ReplicaStatus;
import io.rangelog.broker.proto.ReplicaStatus.State;
import io.rangelog.broker.proto.StreamCommand;
import io.rangelog.broker.proto.StreamDescriptor;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.FrameType;
import io.rangelog.runtime.Disk;
import io.rangelog.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;

/** Damaged data files of streams. */
class BlockRepairTest extends DataPlaneFixture {
  private static final int RECORD_COUNT = 100;

  /** Exceeds the intervals of both the checkpoint and the scrub. */
  private static final long BACKGROUND_WORK_MILLIS = 35_000;

  private final TestStream stream = openStream(ALL, a, b, c);
  private final TestClient producer = TestClient.createProducer(this, a);
  private long endPosition;

  @Test
  void scrubHealsThreeCopiesThatAreDamagedAtDifferentOffsets() {
    writeClosedStream();
    // Each copy is damaged in every tenth block or so, some of them in the header.
    for (int offset = 0; offset + 900 < getDataFileBytes(a); offset += 1009) {
      flipDataBit(a, offset);
      flipDataBit(b, offset + 300);
      flipDataBit(c, offset + 600);
    }

    runForMillis(BACKGROUND_WORK_MILLIS);

    for (TestDataNode node : stream.replicas) {
      assertThat(stream.getStatuses(node, State.INCOMPLETE)).isNotEmpty();
      assertThat(getLastState(node)).isEqualTo(State.COMPLETE);
      node.losePower();
    }
    for (TestDataNode node : stream.replicas) {
      node.start();
      assertServesAllRecords(node);
      node.losePower();
    }
  }

  @Test
  void unreadableSectorsOfDataFileAndIndexAreRepaired() {
    writeClosedStream();
    for (long offset : new long[] {0, 5000, getDataFileBytes(b) - 1}) {
      b.disk.makeSectorUnreadable(findFile(b, ".*\\.data"), offset);
    }
    b.disk.makeSectorUnreadable(findFile(b, ".*\\.index"), 0);

    runForMillis(BACKGROUND_WORK_MILLIS);

    assertThat(stream.getStatuses(b, State.INCOMPLETE)).isNotEmpty();
    assertThat(getLastState(b)).isEqualTo(State.COMPLETE);
    stream.replicas.forEach(TestDataNode::losePower);
    b.start();
    assertServesAllRecords(b);
  }

  @Test
  void repairKeepsBlockThatSharesAnUnreadableSectorAndThatNoOtherReplicaHas() throws IOException {
    writeClosedStream();
    long blockOffset = findUnalignedBlockOffset();
    for (TestDataNode node : List.of(a, c)) {
      flipDataBit(node, blockOffset + 1);
    }
    b.disk.injectReadError(findFile(b, ".*\\.data"), blockOffset);
    runForMillis(BACKGROUND_WORK_MILLIS);
    assertThat(getLastState(b)).isEqualTo(State.INCOMPLETE);

    b.disk.clearReadErrors(findFile(b, ".*\\.data"));
    runForMillis(BACKGROUND_WORK_MILLIS);

    for (TestDataNode node : stream.replicas) {
      assertThat(getLastState(node)).isEqualTo(State.COMPLETE);
      node.restart();
      assertServesAllRecords(node);
    }
  }

  @Test
  void unreadableSectorIsRepairedWithBlocksFromDifferentReplicas() throws IOException {
    writeClosedStream();
    long blockOffset = findUnalignedBlockOffset();
    // Each source ends its response at a damaged block, and so within the sector.
    flipDataBit(a, blockOffset + 1);
    flipDataBit(c, blockOffset - 1);
    b.disk.makeSectorUnreadable(findFile(b, ".*\\.data"), blockOffset);
    TestClient.createConsumer(this, b, stream, ALL, 0);

    waitUntil(() -> getLastState(b) == State.INCOMPLETE);
    waitUntil(() -> getLastState(b) == State.COMPLETE);

    stream.replicas.forEach(TestDataNode::losePower);
    b.start();
    assertServesAllRecords(b);
  }

  @Test
  void blockIsRebuiltIfOneCopyHasADamagedSize() {
    writeClosedStream();
    flipDataBit(a, 3);
    flipDataBit(b, 20);
    flipDataBit(c, 30);
    a.disk.flipBurst(findFile(a, ".*\\.data"), 8 * Byte.SIZE);
    b.disk.flipBurst(findFile(b, ".*\\.data"), 21 * Byte.SIZE);
    c.disk.flipBurst(findFile(c, ".*\\.data"), 31 * Byte.SIZE);

    runForMillis(BACKGROUND_WORK_MILLIS);

    assertThat(getLastState(a)).isEqualTo(State.COMPLETE);
    a.restart();
    assertServesAllRecords(a);
  }

  @Test
  void failedDeliveryReadStartsRepairThatSkipsCorruptSource() {
    writeClosedStream();
    flipDataBit(c, 5000);
    flipDataBit(b, 5000);
    c.restart();
    b.restart();
    TestClient consumer = TestClient.createConsumer(this, b, stream, ALL, 0);
    waitUntil(() -> !consumer.redirects.isEmpty());

    waitUntil(() -> getLastState(b) == State.INCOMPLETE);
    waitUntil(() -> getLastState(b) == State.COMPLETE);
    assertServesAllRecords(b);
  }

  @Test
  void knownDamageIsReportedAcrossRestartUntilHealed() {
    writeClosedStream();
    flipDataBit(b, 5000);
    a.losePower();
    c.losePower();
    runForMillis(BACKGROUND_WORK_MILLIS);
    b.restart();
    b.replicaStatuses.clear();
    runForMillis(3000);
    assertThat(b.replicaStatuses)
        .extracting(ReplicaStatus::getState)
        .containsOnly(State.INCOMPLETE);

    c.start();
    waitUntil(() -> getLastState(b) == State.COMPLETE);
    assertServesAllRecords(b);
  }

  @Test
  void copyWithAGapIsIncompleteAlsoAfterAKillDuringItsStart() {
    sendRecords(RECORD_COUNT - 1);
    runForMillis(BACKGROUND_WORK_MILLIS);
    producer.sendAndWait(LOWER_KEY, RECORD_COUNT - 1);
    closeStream();
    stream.replicas.forEach(TestDataNode::losePower);
    // The log restores the last block behind the missing ones.
    b.disk.truncateFile(findFile(b, ".*\\.data"), 5000);
    b.start();
    b.restart();
    b.replicaStatuses.clear();

    runForMillis(3000);
    assertThat(b.replicaStatuses)
        .extracting(ReplicaStatus::getState)
        .containsOnly(State.INCOMPLETE);
    assertThat(b.disk.listFiles()).noneMatch(name -> name.endsWith(".gap"));

    c.start();
    waitUntil(() -> getLastState(b) == State.COMPLETE);
    assertServesAllRecords(b);
  }

  @Test
  void adoptedCopyIsIncompleteUntilItIsVerified() {
    writeClosedStream();
    stream.replicas.forEach(TestDataNode::losePower);
    b.disk.truncateFile(findFile(b, "catalog-.*"), 0);
    b.start();
    flipDataBit(b, 5000);

    stream.close(List.of(b), endPosition, createRun(ALL, 0, endPosition));

    runForMillis(3000);
    assertThat(stream.getStatuses(b, State.COMPLETE)).isEmpty();
    assertThat(getLastState(b)).isEqualTo(State.INCOMPLETE);
  }

  @Test
  void damageFencesActiveCopy() {
    sendRecords(RECORD_COUNT);
    runForMillis(BACKGROUND_WORK_MILLIS);
    assertThat(b.replicaStatuses).isEmpty();

    flipDataBit(b, 5000);
    runForMillis(BACKGROUND_WORK_MILLIS);

    assertThat(getLastState(b)).isEqualTo(State.FENCED);
    closeStream();
    b.restart();
    assertServesAllRecords(b);
  }

  @Test
  void replayResumesAfterRepair() {

    sendRecords(RECORD_COUNT);
    endPosition = stream.fence(b);
    // The producer state has had no checkpoint yet, so only a replay can restore it.
    b.restart();
    runForMillis(BACKGROUND_WORK_MILLIS);
    flipDataBit(b, 5000);
    b.restart();

    stream.close(List.of(b), endPosition, createRun(ALL, 0, endPosition));
    waitUntil(() -> getLastState(b) == State.INCOMPLETE);
    waitUntil(() -> getLastState(b) == State.COMPLETE);
    a.losePower();
    c.losePower();

    new TestStream(b, d, e).complete(createOpen(ALL, endPosition, b));

    assertThat(TestClient.createProducer(this, b).sendAndWait(LOWER_KEY, RECORD_COUNT - 1))
        .isEqualTo(DUPLICATE);
  }

  @Test
  void recoveryCopiesAroundUnreadableBlockOfLongestLog() {
    c.losePower();
    sendRecords(RECORD_COUNT);
    holdFrames(FrameType.STREAM_APPEND, b);
    producer.send(LOWER_KEY, RECORD_COUNT);
    runForMillis(BACKGROUND_WORK_MILLIS);
    // Only this copy has the last block, and only the other follower has the damaged ones.
    flipDataBit(a, 0);
    flipDataBit(a, 5000);
    a.restart();
    c.start();

    long longestPosition = stream.fence(a);
    stream.copy(c, longestPosition);

    assertThat(stream.fence(b)).isLessThan(longestPosition);
  }

  @Test
  void copyWithBlockThatNoReplicaHasAnswersUnknown() {
    sendRecords(10);
    holdFrames(FrameType.STREAM_APPEND, b, c);
    producer.send(LOWER_KEY, 10);
    runForMillis(BACKGROUND_WORK_MILLIS);
    flipDataBit(a, getDataFileBytes(a) - 10);
    a.restart();
    endPosition = stream.fence(b);

    stream.sendCopy(b, stream.fence(a));
    waitUntil(() -> getLastState(a) == State.UNKNOWN);

    // The other two close the stream below the block, which then no longer matters.
    stream.close(stream.replicas, endPosition, createRun(ALL, 0, endPosition));
    waitUntil(() -> getLastState(a) == State.COMPLETE);
  }

  @Test
  void openCopyIsListedWithoutALastBlockThatNoReplicaHas() {
    sendRecords(RECORD_COUNT);
    long lastPosition = stream.fence(a);
    runForMillis(BACKGROUND_WORK_MILLIS);
    b.losePower();
    c.losePower();
    flipDataBit(a, getDataFileBytes(a) - 1);
    runForMillis(BACKGROUND_WORK_MILLIS);

    a.sendCommand(
        StreamCommand.newBuilder()
            .setStream(StreamDescriptor.newBuilder().setStreamId(1L << 40))
            .setListCopies(StreamCommand.ListCopies.getDefaultInstance()));

    waitUntil(() -> !a.copyLists.isEmpty());
    assertThat(a.copyLists.getFirst().getCopies(0).getLastPosition())
        .isEqualTo(a.replicaStatuses.getLast().getLastPosition())
        .isLessThan(lastPosition);
  }

  @Test
  void truncatedCopyAnswersUnknownAcrossRestartsAndIsRefilledAfterClosure() {
    sendRecords(RECORD_COUNT);
    runForMillis(BACKGROUND_WORK_MILLIS);
    b.losePower();
    b.disk.truncateFile(findFile(b, ".*\\.data"), 5000);
    for (int i = 0; i < 2; i++) {
      b.restart();
      runForMillis(1000);
    }
    assertThat(b.replicaStatuses).extracting(ReplicaStatus::getState).containsOnly(State.UNKNOWN);

    closeStream();
    assertServesAllRecords(b);
  }

  @Test
  void copyWithLostMetadataIsAdoptedByNextCommand() {
    writeClosedStream();
    stream.replicas.forEach(TestDataNode::losePower);
    b.disk.truncateFile(findFile(b, "catalog-.*"), 0);
    b.start();
    b.replicaStatuses.clear();

    stream.close(List.of(b), endPosition, createRun(ALL, 0, endPosition));

    waitUntil(() -> getLastState(b) == State.COMPLETE);
    assertServesAllRecords(b);
  }

  /** Restarts the replicas, and returns the start of a block in the second quarter of a sector. */
  private long findUnalignedBlockOffset() throws IOException {
    stream.replicas.forEach(TestDataNode::losePower);
    Disk disk =
        b.disk.mount(scheduler.createProcess("reader").createLoop("disk"), Assertions::fail);
    byte[] bytes = new byte[Math.toIntExact(getDataFileBytes(b))];
    try (DiskFile file = disk.open(findFile(b, ".*\\.data"), Disk.OpenMode.EXISTING)) {
      file.read(ByteBuffer.wrap(bytes), 0);
    }
    stream.replicas.forEach(TestDataNode::start);
    int offset = 0;
    while (offset % disk.getAlignmentBytes() * 4 / disk.getAlignmentBytes() != 1) {
      offset += Block.wrap(bytes, offset).getSizeBytes();
    }
    return offset;
  }

  private void sendRecords(int count) {
    for (int sequence = 0; sequence < count; sequence++) {
      producer.sendAndWait(LOWER_KEY, sequence);
    }
    runForMillis(50);
  }

  private void closeStream() {
    endPosition = stream.fence(a);
    stream.close(stream.replicas, endPosition, createRun(ALL, 0, endPosition));
    waitUntil(() -> stream.replicas.stream().allMatch(n -> getLastState(n) == State.COMPLETE));
  }

  /** Returns when the blocks are in the data files and no longer in the write-ahead logs. */
  private void writeClosedStream() {
    sendRecords(RECORD_COUNT);
    closeStream();
    runForMillis(BACKGROUND_WORK_MILLIS);
    stream.replicas.forEach(node -> node.replicaStatuses.clear());
  }

  private void assertServesAllRecords(TestDataNode node) {
    TestClient consumer = TestClient.createConsumer(this, node, stream, ALL, 0);
    waitUntil(() -> consumer.position == endPosition);
    assertThat(consumer.values).isEqualTo(LongStream.range(0, RECORD_COUNT).boxed().toList());
  }

  private static State getLastState(TestDataNode node) {
    return node.replicaStatuses.isEmpty()
        ? State.STATE_UNSPECIFIED
        : node.replicaStatuses.getLast().getState();
  }

  private static String findFile(TestDataNode node, String pattern) {
    return node.disk.listFiles().stream().filter(n -> n.matches(pattern)).findFirst().orElseThrow();
  }

  private static long getDataFileBytes(TestDataNode node) {
    return node.disk.getFileSizeBytes(findFile(node, ".*\\.data"));
  }

  private static void flipDataBit(TestDataNode node, long byteOffset) {
    node.disk.flipBit(findFile(node, ".*\\.data"), byteOffset * Byte.SIZE);
  }
}
