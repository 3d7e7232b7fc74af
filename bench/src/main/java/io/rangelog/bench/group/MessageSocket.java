package io.rangelog.bench.group;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;

/**
 * Length-prefixed JSON messages on a blocking socket. A length of 0 is a clock probe, whose reply
 * is 8 bytes, so that no parsing lies inside its round trip.
 */
final class MessageSocket implements Closeable {
  /** Covers the creation of topics, producers and consumers, during which a process is silent. */
  static final Duration TIMEOUT = Duration.ofMinutes(3);

  static final JsonMapper MAPPER =
      JsonMapper.builder()
          .addModule(
              new SimpleModule()
                  .addSerializer(Histogram.class, new HistogramSerializer())
                  .addDeserializer(Histogram.class, new HistogramDeserializer()))
          .build();

  private static final int MAX_MESSAGE_BYTES = 256 << 20;

  private final Socket socket;
  private final DataInputStream input;
  private final DataOutputStream output;

  MessageSocket(Socket socket) throws IOException {
    this.socket = socket;
    socket.setTcpNoDelay(true);
    socket.setSoTimeout((int) TIMEOUT.toMillis());
    input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
  }

  void writeMessage(Object message) throws IOException {
    byte[] bytes = MAPPER.writeValueAsBytes(message);
    output.writeInt(bytes.length);
    output.write(bytes);
    output.flush();
  }

  /** Returns the next message, and answers the probes before it from {@code clock}. */
  <T> T readMessage(Class<T> type, LongSupplier clock) throws IOException {
    int length;
    while ((length = input.readInt()) == 0) {
      output.writeLong(clock.getAsLong());
      output.flush();
    }
    if (length < 0 || length > MAX_MESSAGE_BYTES) {
      throw new IOException("message length " + length + " is outside 1 to " + MAX_MESSAGE_BYTES);
    }
    try {
      return MAPPER.readValue(input.readNBytes(length), type);
    } catch (JacksonException e) {
      throw new IOException("invalid " + type.getSimpleName() + ": " + e.getOriginalMessage(), e);
    }
  }

  long readPeerClockNanos() throws IOException {
    output.writeInt(0);
    output.flush();
    return input.readLong();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private static final class HistogramSerializer extends ValueSerializer<Histogram> {
    @Override
    public void serialize(Histogram histogram, JsonGenerator json, SerializationContext context) {
      ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
      json.writeBinary(buffer.array(), 0, histogram.encodeIntoCompressedByteBuffer(buffer));
    }
  }

  private static final class HistogramDeserializer extends ValueDeserializer<Histogram> {
    @Override
    public Histogram deserialize(JsonParser json, DeserializationContext context) {
      try {
        return Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(json.getBinaryValue()), 0);
      } catch (DataFormatException e) {
        return context.reportInputMismatch(this, "invalid histogram: %s", e);
      }
    }
  }
}
