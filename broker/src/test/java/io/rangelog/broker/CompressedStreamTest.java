package io.rangelog.broker;

import static io.rangelog.protocol.ProduceOutcome.DUPLICATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.proto.ReplicaStatus.State;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.WireReader;
import io.rangelog.protocol.version.FeatureGate;
import io.rangelog.protocol.version.FeatureVersion;
import io.rangelog.runtime.Disk;
import io.rangelog.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;

/** Streams with compressed blocks. Each record has a block of its own. */
class CompressedStreamTest extends DataPlaneFixture {
  private static final int VALUE_BYTES = 2000;

  /** Exceeds the intervals of both the checkpoint and the scrub. */
  private static final long BACKGROUND_WORK_MILLIS = 35_000;

  private TestStream stream;
  private TestClient producer;
  private long recordCount;
  private long endPosition;

  @Test
  void onlyAFinalizedClusterCompressesAndOnlyWhileTheTopicAllowsIt() throws IOException {
    a.features = FeatureGate.createAt(FeatureVersion.V0_4);
    a.restart();
    openCompressedStream();
    TestClient liveConsumer = TestClient.createConsumer(this, b, stream, ALL, 0);
    sendRecords(2);
    a.features.raiseVersion(FeatureVersion.V0_5);
    sendRecords(2);
    setCompression(false);
    sendRecords(1);
    setCompression(true);
    sendRecords(1);
    assertThat(producer.sendAndWait(LOWER_KEY, 2)).isEqualTo(DUPLICATE);
    closeStream();

    assertThat(liveConsumer.values).isEqualTo(listSequences());
    byte[] file = readDataFile(a);
    assertThat(listRecordBlocks(file))
        .extracting(Block::isCompressed)
        .containsExactly(false, false, true, true, false, true);
    for (TestDataNode node : stream.replicas) {
      assertThat(readDataFile(node)).isEqualTo(file);
      assertServesAllRecords(node);
    }
  }

  @Test
  void streamSizeCountsStoredBytes() throws IOException {
    openCompressedStream();
    sendRecords(10);
    setCompression(true);
    long reportedBytes = a.leaderStatuses.getLast().getSizeBytes();
    closeStream();

    long storedBytes =
        listRecordBlocks(readDataFile(a)).stream().mapToLong(Block::getSizeBytes).sum();
    assertThat(reportedBytes).isEqualTo(storedBytes).isLessThan(VALUE_BYTES);
    assertThat(b.replicaStatuses.getLast().getSizeBytes()).isEqualTo(storedBytes);
  }

  @Test
  void blockWhosePageIsDamagedInEachCopyIsRebuilt() throws IOException {
    writeClosedStream();
    byte[] original = readDataFile(a);
    int offset = getLastPageByteOffset(listRecordBlocks(original).get(5));
    for (TestDataNode node : stream.replicas) {
      node.disk.flipBit(findDataFile(node), (long) offset-- * Byte.SIZE);
    }

    runForMillis(BACKGROUND_WORK_MILLIS);

    for (TestDataNode node : stream.replicas) {
      assertThat(readDataFile(node)).isEqualTo(original);
      assertServesAllRecords(node);
    }
  }

  @Test
  void pageThatIsDamagedBehindAValidChecksumIsRepairedFromTheIntactCopy() throws IOException {
    writeClosedStream();
    byte[] original = readDataFile(a);
    damagePageAndCorrectChecksum(a, 5);
    damagePageAndCorrectChecksum(b, 5);

    TestClient consumer = TestClient.createConsumer(this, b, stream, ALL, 0);
    waitUntil(() -> !consumer.redirects.isEmpty());
    waitUntil(() -> !stream.getStatuses(b, State.INCOMPLETE).isEmpty());
    runForMillis(5000);

    assertThat(consumer.values).containsExactly(0L, 1L, 2L, 3L, 4L);
    assertThat(readDataFile(b)).isEqualTo(original);
    assertServesAllRecords(b);
  }

  @Test
  void pageThatNoCopyCanDecompressLeavesTheCopyIncomplete() throws IOException {
    writeClosedStream();
    for (TestDataNode node : stream.replicas) {
      damagePageAndCorrectChecksum(node, 5);
    }

    TestClient consumer = TestClient.createConsumer(this, b, stream, ALL, 0);
    runForMillis(5000);

    assertThat(consumer.values).containsExactly(0L, 1L, 2L, 3L, 4L);
    assertThat(consumer.redirects).isNotEmpty();
    assertThat(b.replicaStatuses.getLast().getState()).isEqualTo(State.INCOMPLETE);
  }

  private void openCompressedStream() {
    stream = openStream(ALL, a, b, c);
    producer = TestClient.createProducer(this, a);
    setCompression(true);
  }

  private void setCompression(boolean isAllowed) {
    stream.allowsCompression = isAllowed;
    stream.assign();
    runForMillis(200);
  }

  private void sendRecords(int count) {
    for (int index = 0; index < count; index++) {
      producer.waitForOutcome(producer.send(LOWER_KEY, recordCount++, VALUE_BYTES));
    }
  }

  /** Returns when the blocks are in the data files and no longer in the write-ahead logs. */
  private void closeStream() {
    runForMillis(50);
    endPosition = stream.fence(a);
    stream.close(stream.replicas, endPosition, createRun(ALL, 0, endPosition));
    runForMillis(BACKGROUND_WORK_MILLIS);
  }

  private void writeClosedStream() {
    openCompressedStream();
    sendRecords(10);
    closeStream();
    stream.replicas.forEach(node -> node.replicaStatuses.clear());
  }

  private List<Long> listSequences() {
    return LongStream.range(0, recordCount).boxed().toList();
  }

  private void assertServesAllRecords(TestDataNode node) {
    TestClient consumer = TestClient.createConsumer(this, node, stream, ALL, 0);
    waitUntil(() -> consumer.position == endPosition);
    assertThat(consumer.values).isEqualTo(listSequences());
  }

  /** Stands for a fault of the memory between the compression and the checksum. */
  private void damagePageAndCorrectChecksum(TestDataNode node, int blockIndex) throws IOException {
    byte[] original = readDataFile(node);
    Block block = listRecordBlocks(original).get(blockIndex);
    byte[] damaged = original.clone();
    damaged[getLastPageByteOffset(block)] ^= 1;
    CRC32C checksum = new CRC32C();
    checksum.update(damaged, block.getOffset() + Long.BYTES, block.getSizeBytes() - Long.BYTES);
    ByteBuffer.wrap(damaged)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putInt(block.getOffset() + Integer.BYTES, (int) checksum.getValue());
    for (int bit = 0; bit < damaged.length * Byte.SIZE; bit++) {
      if (((damaged[bit / Byte.SIZE] ^ original[bit / Byte.SIZE]) >> bit % Byte.SIZE & 1) != 0) {
        node.disk.flipBit(findDataFile(node), bit);
      }
    }
    assertThat(listRecordBlocks(readDataFile(node))).hasSize((int) recordCount);
  }

  private static int getLastPageByteOffset(Block block) {
    return block.createSummaryReader().getOffset() - 1;
  }

  /** Restarts {@code node}, which also empties its caches. */
  private byte[] readDataFile(TestDataNode node) throws IOException {
    node.losePower();
    Disk disk =
        node.disk.mount(scheduler.createProcess("reader").createLoop("disk"), Assertions::fail);
    byte[] bytes = new byte[Math.toIntExact(node.disk.getFileSizeBytes(findDataFile(node)))];
    try (DiskFile file = disk.open(findDataFile(node), Disk.OpenMode.EXISTING)) {
      file.read(ByteBuffer.wrap(bytes), 0);
    }
    node.start();
    return bytes;
  }

  private static List<Block> listRecordBlocks(byte[] file) {
    List<Block> blocks = new ArrayList<>();
    for (WireReader reader = new WireReader(file); reader.hasRemaining(); ) {
      blocks.add(Block.read(reader));
    }
    return blocks.stream().filter(block -> block.getRecordCount() > 0).toList();
  }

  private static String findDataFile(TestDataNode node) {
    return node.disk.listFiles().stream()
        .filter(name -> name.endsWith(".data"))
        .findFirst()
        .orElseThrow();
  }
}
