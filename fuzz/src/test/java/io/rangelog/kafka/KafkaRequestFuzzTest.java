package io.rangelog.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.rangelog.client.Header;
import io.rangelog.protocol.HeaderCodec;
import io.rangelog.protocol.Limits;
import io.rangelog.runtime.SharedHeapBudget;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.params.provider.MethodSource;

class KafkaRequestFuzzTest {
  private static final int CHECKSUMMED_OFFSET = DefaultRecordBatch.CRC_OFFSET + Integer.BYTES;
  private static final BatchDecoder DECODER =
      new BatchDecoder(new ListenerMemory(128 << 20, new SharedHeapBudget()));

  static Stream<byte[]> createSeeds() {
    return Stream.concat(
        Stream.of("none", "gzip", "snappy", "lz4", "zstd")
            .map(KafkaRequestFuzzTest::createProduceRequest)
            .flatMap(request -> Stream.of(encodeRequest(request, 3), encodeRequest(request, 9))),
        Stream.of(
                new MetadataRequestData(),
                new CreateTopicsRequestData(),
                new DescribeConfigsRequestData())
            .map(request -> encodeRequest(request, 4)));
  }

  /** A request is refused with a Kafka error, or the client can send each of its records. */
  @MethodSource("createSeeds")
  @FuzzTest
  void parseRequest(byte[] frame) {
    try {
      if (RequestParser.parseRequest(ByteBuffer.wrap(frame.clone())).body()
          instanceof ProduceRequestData request) {
        request
            .topicData()
            .forEach(
                topic ->
                    topic.partitionData().forEach(partition -> checkBatch(partition.records())));
      }
    } catch (ApiException e) {
      assertThat(Errors.forException(e)).isNotEqualTo(Errors.UNKNOWN_SERVER_ERROR);
    }
  }

  private static void checkBatch(BaseRecords records) {
    if (records instanceof MemoryRecords memory && memory.sizeInBytes() > CHECKSUMMED_OFFSET) {
      CRC32C checksum = new CRC32C();
      checksum.update(memory.buffer().position(CHECKSUMMED_OFFSET));
      memory.buffer().putInt(DefaultRecordBatch.CRC_OFFSET, (int) checksum.getValue());
    }
    BatchDecoder.DecodedBatch decoded = DECODER.decodeBatch(records, batch -> batch);
    assertThat(decoded.batch().heapBytes()).isLessThanOrEqualTo(BatchDecoder.MAX_BATCH_BYTES);
    RecordReader reader = decoded.records();
    for (int index = 0; index < decoded.batch().recordCount(); index++) {
      assertThat(reader.readNextRecord()).isTrue();
      List<Header> headers = reader.copyHeaders();
      assertThat(headers).hasSize(reader.getHeaderCount());
      byte[] key = reader.copyKey();
      int keyBytes = key == null ? 0 : key.length;
      assertThat(keyBytes).isLessThanOrEqualTo(Limits.MAX_KEY_BYTES);
      assertThat(
              keyBytes
                  + reader.copyValue().length
                  + HeaderCodec.encode(headers, Header::getName, Header::getValue).length)
          .isLessThanOrEqualTo(Limits.MAX_RECORD_BYTES);
    }
    assertThat(reader.readNextRecord()).isFalse();
  }

  private static ProduceRequestData createProduceRequest(String codec) {
    byte[] text = "parcel parcel parcel".getBytes(UTF_8);
    SimpleRecord record =
        new SimpleRecord(1, text, text, new RecordHeader[] {new RecordHeader("name", text)});
    MemoryRecords records =
        MemoryRecords.withIdempotentRecords(
            Compression.of(codec).build(),
            ProducerIds.createFingerprintedId(/* hasExactRetries= */ true),
            (short) 0,
            0,
            record,
            new SimpleRecord((byte[]) null));
    ProduceRequestData request = new ProduceRequestData();
    request
        .topicData()
        .add(
            new TopicProduceData()
                .setName("parcels")
                .setPartitionData(List.of(new PartitionProduceData().setRecords(records))));
    return request;
  }

  private static byte[] encodeRequest(ApiMessage body, int version) {
    RequestHeader header =
        new RequestHeader(ApiKeys.forId(body.apiKey()), (short) version, "fuzzer", 1);
    return Utils.toArray(
        RequestUtils.serialize(header.data(), header.headerVersion(), body, (short) version));
  }
}
