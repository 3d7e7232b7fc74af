package io.rangelog.client.outbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.rangelog.client.Header;
import io.rangelog.client.Outputs;
import io.rangelog.protocol.HeaderCodec;
import io.rangelog.protocol.Limits;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.RecordView;
import io.rangelog.protocol.SpanSet;
import io.rangelog.protocol.WireReader;
import io.rangelog.protocol.proto.StagedBlock;
import io.rangelog.protocol.proto.StagedFragment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts between blocks of outputs and the records of a staging topic. */
public final class StagedBlocks {
  private static final int MAX_FRAGMENT_BYTES = Limits.MAX_RECORD_BYTES / 2;
  private static final int MAX_BLOCK_BYTES = 2 * OutputBlock.TARGET_BYTES + Limits.MAX_RECORD_BYTES;

  /** One record of a block. */
  @SuppressWarnings(
      "ArrayRecordComponent") // A producer takes arrays, and nothing compares outputs.
  public record Output(
      StagedBlock.Topic topic, long sequence, byte[] key, byte[] value, List<Header> headers) {}

  /** The fragments of an incomplete block. */
  private ByteString blockBytes = ByteString.EMPTY;

  private long firstIndex;

  /** Returns the key of all staged records of one outbox. */
  static byte[] encodeKey(long outboxId) {
    return HexFormat.of().toHexDigits(outboxId).getBytes(UTF_8);
  }

  /** Takes the records of {@code outputs}. */
  public static List<OutputBlock> encodeOutputs(Outputs outputs) {
    OutputBlock.Builder blocks = new OutputBlock.Builder();
    for (Outputs.Output output : outputs.takeRecords()) {
      blocks.addOutput(
          output.topic(),
          output.key(),
          output.value(),
          HeaderCodec.encode(output.headers(), Header::getName, Header::getValue));
    }
    return blocks.build();
  }

  public static List<byte[]> encodeFragments(StagedBlock block) {
    ByteString bytes = block.toByteString();
    List<byte[]> fragments = new ArrayList<>();
    for (int offset = 0; offset < bytes.size(); offset += MAX_FRAGMENT_BYTES) {
      int end = Math.min(bytes.size(), offset + MAX_FRAGMENT_BYTES);
      fragments.add(
          StagedFragment.newBuilder()
              .setFirstIndex(block.getFirstIndex())
              .setOffset(offset)
              .setIsLast(end == bytes.size())
              .setData(bytes.substring(offset, end))
              .build()
              .toByteArray());
    }
    return fragments;
  }

  /**
   * Returns the block that {@code value} completes, if any. A block that lacks a fragment is
   * dropped.
   *
   * @throws MalformedDataException if no worker of this release has staged {@code value}
   */
  public @Nullable StagedBlock addFragment(byte[] value) {
    StagedFragment fragment = Messages.parse(StagedFragment.parser(), value);
    if (fragment.getOffset() == 0) {
      firstIndex = fragment.getFirstIndex();
      blockBytes = fragment.getData();
    } else if (fragment.getFirstIndex() == firstIndex
        && fragment.getOffset() == blockBytes.size()) {
      blockBytes = blockBytes.concat(fragment.getData());
    } else {
      return null;
    }
    if (blockBytes.size() > MAX_BLOCK_BYTES) {
      throw new MalformedDataException("a staged block exceeds " + MAX_BLOCK_BYTES + " bytes");
    }
    return fragment.getIsLast()
        ? Messages.parse(StagedBlock.parser(), blockBytes.toByteArray())
        : null;
  }

  /** Decodes all of {@code block}, so that {@link #iterateOutputs} then throws nothing. */
  public static int countOutputs(StagedBlock block) {
    if (block.getFirstIndex() < 0) {
      throw new MalformedDataException("first_index " + block.getFirstIndex() + " is negative");
    }
    int count = 0;
    for (Iterator<Output> outputs = iterateOutputs(block); outputs.hasNext(); count++) {
      var unused = outputs.next();
    }
    return count;
  }

  /** Returns the outputs of {@code block}. Its methods throw {@link MalformedDataException}. */
  public static Iterator<Output> iterateOutputs(StagedBlock block) {
    WireReader reader = new WireReader(block.getOutputs().toByteArray());
    RecordView view = new RecordView();
    int[] counts = new int[block.getTopicsCount()];
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return reader.hasRemaining();
      }

      @Override
      public Output next() {
        long topicIndex = reader.readVarint();
        if (topicIndex < 0 || topicIndex >= counts.length) {
          throw new MalformedDataException(
              "topic index " + topicIndex + " is not below " + counts.length);
        }
        StagedBlock.Topic topic = block.getTopics((int) topicIndex);
        long sequence = topic.getFirstSequence() + counts[(int) topicIndex]++;
        if (sequence < 0 || sequence > SpanSet.MAX_VALUE) {
          throw new MalformedDataException("sequence " + sequence + " is out of range");
        }
        view.read(reader);
        byte[] array = view.getArray();
        return new Output(
            topic,
            sequence,
            Arrays.copyOfRange(array, view.getKeyOffset(), view.getValueOffset()),
            Arrays.copyOfRange(array, view.getValueOffset(), view.getHeadersOffset()),
            HeaderCodec.decode(
                array, view.getHeadersOffset(), view.getHeadersLength(), Header::new));
      }
    };
  }
}
