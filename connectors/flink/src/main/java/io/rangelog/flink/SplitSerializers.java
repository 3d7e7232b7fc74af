package io.rangelog.flink;

import io.rangelog.client.Cursor;
import java.io.IOException;
import java.util.List;
import org.apache.flink.core.io.SimpleVersionedSerialization;
import org.apache.flink.core.io.SimpleVersionedSerializer;
import org.apache.flink.core.memory.DataInputDeserializer;
import org.apache.flink.core.memory.DataInputView;
import org.apache.flink.core.memory.DataOutputSerializer;
import org.apache.flink.core.memory.DataOutputView;
import org.apache.flink.types.StringValue;
import org.apache.flink.util.function.BiConsumerWithException;
import org.apache.flink.util.function.FunctionWithException;

/** The format of splits in checkpoints and savepoints. */
final class SplitSerializers {
  private static final int VERSION = 1;

  static final SimpleVersionedSerializer<CursorSplit> SPLIT =
      new Serializer<>(SplitSerializers::writeSplit, SplitSerializers::readSplit);

  static final SimpleVersionedSerializer<List<CursorSplit>> SPLIT_LIST =
      new Serializer<>(
          (splits, output) ->
              SimpleVersionedSerialization.writeVersionAndSerializeList(SPLIT, splits, output),
          input -> SimpleVersionedSerialization.readVersionAndDeserializeList(SPLIT, input));

  private record Serializer<T>(
      BiConsumerWithException<T, DataOutputView, IOException> writer,
      FunctionWithException<DataInputView, T, IOException> reader)
      implements SimpleVersionedSerializer<T> {
    @Override
    public int getVersion() {
      return VERSION;
    }

    @Override
    public byte[] serialize(T value) throws IOException {
      DataOutputSerializer output = new DataOutputSerializer(256);
      writer.accept(value, output);
      return output.getCopyOfBuffer();
    }

    @Override
    public T deserialize(int version, byte[] bytes) throws IOException {
      if (version != VERSION) {
        throw new IOException(
            "the state of the Rangelog source has version "
                + version
                + ", but this connector reads only version "
                + VERSION);
      }
      return reader.apply(new DataInputDeserializer(bytes));
    }
  }

  private SplitSerializers() {}

  private static void writeSplit(CursorSplit split, DataOutputView output) throws IOException {
    output.writeUTF(split.splitId());
    StringValue.writeString(split.cursor().encode(), output);
    StringValue.writeString(split.end() == null ? "" : split.end().encode(), output);
  }

  private static CursorSplit readSplit(DataInputView input) throws IOException {
    String splitId = input.readUTF();
    Cursor cursor = Cursor.parse(StringValue.readString(input));
    String end = StringValue.readString(input);
    return new CursorSplit(splitId, cursor, end.isEmpty() ? null : Cursor.parse(end));
  }
}
