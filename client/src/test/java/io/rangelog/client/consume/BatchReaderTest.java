package io.rangelog.client.consume;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.RangelogException;
import io.rangelog.client.RecordBatch;
import io.rangelog.protocol.Delivery;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.RecordView;
import io.rangelog.protocol.WireWriter;
import io.rangelog.protocol.cursor.Timeline;
import io.rangelog.protocol.cursor.TopicCursor;
import io.rangelog.simulated.Scheduler;
import java.util.List;
import org.junit.jupiter.api.Test;

class BatchReaderTest {
  /** The delivery stands for one of keys that share a hash. */
  @Test
  void returnsOnlyTheExactKeyAndAdvancesPastTheOthers() {
    List<String> keys = List.of("parcel-1", "parcel-10", "parcel-", "parcel-1", "parcel-2");
    PrefetchQueue queue = createQueue(keys);

    RecordBatch batch =
        new BatchReader(
                queue,
                new ResolvedStart("parcels", createCursor(0), null),
                ConsumerOptions.createDefault().withKey("parcel-1".getBytes(UTF_8)))
            .readBatch(10);

    assertThat(batch).map(ConsumerRecord::getAppendTimeNanos).containsExactly(1L, 4L);
    assertThat(batch.getCursor()).isEqualTo(CursorHistory.toCursor(createCursor(keys.size())));
  }

  /** Another thread's {@code close()} closes the reader first, and then the queue. */
  @Test
  void readerThatIsClosedWithUnreadRecordsIsNotAtItsEnd() {
    PrefetchQueue queue = createQueue(List.of("parcel-1", "parcel-2"));
    queue.markEnded(null);
    BatchReader reader =
        new BatchReader(
            queue,
            new ResolvedStart("parcels", createCursor(0), null),
            ConsumerOptions.createDefault());
    assertThat(reader.readBatch(1)).hasSize(1);

    reader.close(new RangelogException(ErrorCode.CLOSED, "the consumer is closed"));

    assertThat(reader.isAtEnd()).isFalse();
  }

  private static PrefetchQueue createQueue(List<String> keys) {
    WireWriter writer = new WireWriter();
    IntervalSet.ALL.write(writer);
    writer
        .writeLong(keys.size())
        .writeInt(keys.size())
        .writeVarint(keys.size() - 1)
        .writeVarint(keys.size());
    keys.forEach(key -> RecordView.write(writer, key.getBytes(UTF_8), new byte[0], new byte[0]));
    PrefetchQueue queue =
        new PrefetchQueue(new Scheduler(1).createProcess("client").createLoop("io"), 1000);
    queue.addRecords(new Delivery(writer.toByteArray()), writer.getSize(), /* crossesEnd= */ false);
    return queue;
  }

  private static TopicCursor createCursor(long position) {
    IntervalMap<Long> positionMap = new IntervalMap<>();
    positionMap.put(HashInterval.ALL, position);
    return new TopicCursor(1, 1, positionMap, Timeline.INITIAL);
  }
}
