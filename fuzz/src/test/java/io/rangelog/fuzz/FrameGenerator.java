package io.rangelog.fuzz;

import com.code_intelligence.jazzer.api.FuzzedDataProvider;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import io.rangelog.fuzz.FuzzedCluster.TestTopic;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.ProduceRequest;
import io.rangelog.protocol.ProducerId;
import io.rangelog.protocol.RecordView;
import io.rangelog.protocol.WireWriter;
import io.rangelog.protocol.proto.BarrierRequest;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.Credit;
import io.rangelog.protocol.proto.LookupRequest;
import io.rangelog.protocol.proto.Subscribe;
import io.rangelog.simulated.SimulatedProcess;

/**
 * Builds well-formed payloads with arbitrary field values. It favors boundary values and the IDs of
 * an existing topic, which mutation of raw bytes rarely finds.
 */
final class FrameGenerator {
  private static final int MAX_REPEATED_COUNT = 3;
  private static final int UNKNOWN_FIELD_NUMBER = 1000;

  /** The total depths of unknown fields. The larger ones are the limits of parsers. */
  private static final int[] UNKNOWN_FIELD_DEPTHS = {10, 100, 128};

  private final FuzzedDataProvider data;
  private final TestTopic topic;
  private final long[] longValues;

  /** The level that the unknown fields of the current payload reach, or 0 if it has none. */
  private int unknownFieldDepth;

  /** The level of the message that is being filled. That of a payload is 0. */
  private int messageDepth;

  FrameGenerator(FuzzedDataProvider data, TestTopic topic) {
    this.data = data;
    this.topic = topic;
    this.longValues =
        new long[] {
          0,
          1,
          2,
          3,
          -1,
          Long.MAX_VALUE - 1,
          Long.MAX_VALUE,
          Long.MIN_VALUE,
          Integer.MAX_VALUE,
          Integer.MIN_VALUE,
          SimulatedProcess.EPOCH_NANOS,
          topic.topicId(),
          topic.streamId(),
          topic.streamId() + 1
        };
  }

  /** Returns a payload for {@code type}, or arbitrary bytes if clients never send that type. */
  byte[] generatePayload(FrameType type) {
    return switch (type) {
      case PRODUCE -> generateProduceRequest();
      case CONTROL_REQUEST -> generateControlRequest();
      case BARRIER_REQUEST ->
          fillMessage(BarrierRequest.newBuilder().setTopicId(topic.topicId())).toByteArray();
      case SUBSCRIBE ->
          fillMessage(Subscribe.newBuilder().setStreamId(topic.streamId())).toByteArray();
      case LOOKUP_REQUEST ->
          fillMessage(LookupRequest.newBuilder().setTopicId(topic.topicId())).toByteArray();
      case CREDIT -> fillMessage(Credit.newBuilder().setSizeBytes(1 << 20)).toByteArray();
      default -> generateBytes();
    };
  }

  /** Returns a payload of which each message has a nested unknown field, and no invalid value. */
  byte[] generatePayloadWithUnknownFields(FrameType type) {
    unknownFieldDepth = data.pickValue(UNKNOWN_FIELD_DEPTHS);
    byte[] payload = generatePayload(type);
    unknownFieldDepth = 0;
    return payload;
  }

  /** Returns an unknown field that is a group of {@code depth} levels. */
  static UnknownFieldSet createNestedGroup(int depth) {
    UnknownFieldSet fields = UnknownFieldSet.getDefaultInstance();
    for (int i = 0; i < depth; i++) {
      fields =
          UnknownFieldSet.newBuilder()
              .addField(
                  UNKNOWN_FIELD_NUMBER, UnknownFieldSet.Field.newBuilder().addGroup(fields).build())
              .build();
    }
    return fields;
  }

  byte[] generateBytes() {
    return data.consumeBytes(data.consumeInt(0, 255));
  }

  long generateLong() {
    int index = data.consumeInt(0, longValues.length);
    return index < longValues.length ? longValues[index] : data.consumeLong();
  }

  private byte[] generateControlRequest() {
    ControlRequest.Builder request = ControlRequest.newBuilder();
    request.setTopicName(topic.name()).setIdempotencyKey(data.consumeInt(0, 7));
    if (unknownFieldDepth == 0 && data.consumeBoolean()) {
      return fillMessage(request).toByteArray();
    }
    FieldDescriptor body =
        data.pickValue(ControlRequest.getDescriptor().getOneofs().getLast().getFields());
    return request.setField(body, generateValue(request, body)).build().toByteArray();
  }

  private byte[] generateProduceRequest() {
    WireWriter writer = new WireWriter();
    long topicId = data.consumeBoolean() ? generateLong() : topic.topicId();
    ProduceRequest.writeHeader(writer, topicId, data.consumeInt(0, 3));
    for (int sectionCount = data.consumeInt(1, 3); sectionCount > 0; sectionCount--) {
      new ProducerId(0, data.consumeInt(0, 2)).write(writer);
      int spanCount = data.consumeInt(0, MAX_REPEATED_COUNT);
      writer.writeVarint(generateLong()).writeVarint(spanCount);
      for (int i = 0; i < 2 * spanCount; i++) {
        writer.writeVarint(generateLong());
      }
      int recordCount = data.consumeInt(0, MAX_REPEATED_COUNT);
      writer.writeVarint(recordCount);
      for (int i = 0; i < recordCount; i++) {
        writer.writeVarint(generateLong());
        byte[] key = data.consumeBytes(data.consumeInt(0, 2));
        RecordView.write(writer, key, new byte[1 << data.consumeInt(0, 16)], new byte[0]);
      }
    }
    return writer.toByteArray();
  }

  private Message fillWithUnknownFields(Message.Builder message) {
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE && !field.isRepeated()) {
        message.setField(field, generateValue(message, field));
      }
    }
    return message.setUnknownFields(createNestedGroup(unknownFieldDepth - messageDepth)).build();
  }

  private Message fillMessage(Message.Builder message) {
    if (unknownFieldDepth > 0) {
      return fillWithUnknownFields(message);
    }
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      if (field.isRepeated()) {
        for (int count = data.consumeInt(0, MAX_REPEATED_COUNT); count > 0; count--) {
          message.addRepeatedField(field, generateValue(message, field));
        }
      } else if (data.consumeBoolean()) {
        message.setField(field, generateValue(message, field));
      }
    }
    return message.build();
  }

  private Message fillNestedMessage(Message.Builder message) {
    messageDepth++;
    Message filled = fillMessage(message);
    messageDepth--;
    return filled;
  }

  private Object generateValue(Message.Builder message, FieldDescriptor field) {
    return switch (field.getJavaType()) {
      case INT -> (int) generateLong();
      case LONG -> generateLong();
      case FLOAT -> data.consumeFloat();
      case DOUBLE -> data.consumeDouble();
      case BOOLEAN -> data.consumeBoolean();
      case STRING -> data.consumeBoolean() ? data.consumeString(8) : topic.name();
      case BYTE_STRING -> ByteString.copyFrom(generateBytes());
      case ENUM -> field.getEnumType().findValueByNumberCreatingIfUnknown((int) generateLong());
      case MESSAGE -> fillNestedMessage(message.newBuilderForField(field));
    };
  }
}
