package io.rangelog.broker.dataplane.produce;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.Hashes;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.ProduceRequest;
import io.rangelog.protocol.ProducerId;
import io.rangelog.protocol.ProducerSummary;
import io.rangelog.protocol.RecordView;
import io.rangelog.protocol.SpanSet;
import io.rangelog.protocol.WireWriter;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class KeyHashesTest {
  private static final int RECORDS_PER_SECTION = 100;

  @Test
  void hashesFollowTheRecordsAcrossSections() {
    byte[] payload = encodeRequest(/* sectionCount= */ 7, /* valueBytes= */ 40);

    KeyHashes hashes = requireNonNull(KeyHashes.parseFrame(FrameType.PRODUCE, payload));

    assertThat(hashes.getRecordCount()).isEqualTo(7 * RECORDS_PER_SECTION);
    for (int index = 0; index < hashes.getRecordCount(); index++) {
      assertThat(hashes.getKeyHash(index)).isEqualTo(Hashes.hashKey(createKey(index), 0, 2));
    }
    assertThat(hashes.getHeapBytes()).isLessThanOrEqualTo(payload.length / 4);
  }

  @Test
  void tinyRecordsAreLeftToTheDataLoop() {
    byte[] payload = encodeRequest(/* sectionCount= */ 70, /* valueBytes= */ 0);

    assertThat(KeyHashes.parseFrame(FrameType.PRODUCE, payload)).isNull();
  }

  @Test
  void truncatedRequestHasNoHashes() {
    byte[] payload = encodeRequest(/* sectionCount= */ 7, /* valueBytes= */ 40);

    assertThatThrownBy(
            () ->
                KeyHashes.parseFrame(FrameType.PRODUCE, Arrays.copyOf(payload, payload.length - 1)))
        .isInstanceOf(MalformedDataException.class);
  }

  private static byte[] encodeRequest(int sectionCount, int valueBytes) {
    WireWriter writer = new WireWriter();
    ProduceRequest.writeHeader(writer, /* topicId= */ 1, /* attempt= */ 0);
    for (int index = 0; index < sectionCount * RECORDS_PER_SECTION; index++) {
      if (index % RECORDS_PER_SECTION == 0) {
        ProducerId producerId = ProducerId.fromName("producer" + index);
        ProduceRequest.writeSection(
            writer, new ProducerSummary(producerId, 0, new SpanSet()), RECORDS_PER_SECTION);
      }
      RecordView.write(
          writer.writeVarint(index), createKey(index), new byte[valueBytes], new byte[0]);
    }
    return writer.toByteArray();
  }

  private static byte[] createKey(int index) {
    return new byte[] {(byte) (index >> 8), (byte) index};
  }
}
