package io.rangelog.simulator.scripted;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import com.google.protobuf.WireFormat;
import io.rangelog.simulated.Frame;

/**
 * A simulated broker of an earlier release runs the present parser. This makes it discard the
 * fields that the parser of that release does not know.
 */
final class UnknownFields {
  /** The highest field number whose tag takes one byte. */
  private static final int UNUSED_FIELD_NUMBER = 15;

  private UnknownFields() {}

  /**
   * Replaces the encoding of {@code fields} in the payload of {@code frame} with one unknown field
   * of the same size. The type of {@code fields} must not use {@link #UNUSED_FIELD_NUMBER}.
   */
  static void hideFields(Frame frame, Message fields) {
    byte[] payload = frame.payload();
    int offset =
        new String(payload, ISO_8859_1).indexOf(fields.toByteString().toString(ISO_8859_1));
    assertThat(offset).as("the offset of %s", fields).isNotNegative();
    assertThat(fields.getSerializedSize()).isBetween(2, (int) Byte.MAX_VALUE);
    payload[offset] = (byte) (UNUSED_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED);
    payload[offset + 1] = (byte) (fields.getSerializedSize() - 2);
  }
}
