package io.rangelog.flink;

import io.rangelog.client.ConsumerRecord;
import java.io.IOException;
import java.io.Serializable;
import org.apache.flink.api.common.serialization.DeserializationSchema;
import org.apache.flink.util.Collector;

/** Converts a record, with its key and headers, into any count of stream elements. */
@FunctionalInterface
public interface RecordDeserializer<T> extends Serializable {
  /** Runs once in each reader, before the first record. */
  default void open(DeserializationSchema.InitializationContext context) throws Exception {}

  void deserializeRecord(ConsumerRecord record, Collector<T> output) throws IOException;

  /** Returns a deserializer that passes each record's value to {@code schema}. */
  static <T> RecordDeserializer<T> createForValues(DeserializationSchema<T> schema) {
    return new RecordDeserializer<>() {
      private static final long serialVersionUID = 1;

      @Override
      public void open(DeserializationSchema.InitializationContext context) throws Exception {
        schema.open(context);
      }

      @Override
      public void deserializeRecord(ConsumerRecord record, Collector<T> output) throws IOException {
        schema.deserialize(record.getValue(), output);
      }
    };
  }
}
