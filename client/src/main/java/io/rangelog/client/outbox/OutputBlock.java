package io.rangelog.client.outbox;

import com.google.protobuf.ByteString;
import io.rangelog.protocol.RecordView;
import io.rangelog.protocol.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Consecutive outputs of one commit, before they have indexes and sequences.
 *
 * @param countsByTopic in the order of the topic indexes in {@code outputs}
 * @param outputs as in {@link StagedBlock}
 */
public record OutputBlock(Map<String, Integer> countsByTopic, ByteString outputs) {
  /** A block ends with the output that reaches this size. */
  static final int TARGET_BYTES = 256 << 10;

  /** Bounds the name and the numbers of one {@link StagedBlock.Topic}. */
  private static final int MAX_TOPIC_BYTES = 300;

  public int getOutputCount() {
    return countsByTopic.values().stream().mapToInt(Integer::intValue).sum();
  }

  /** Encodes the outputs of one commit. */
  static final class Builder {
    private final List<OutputBlock> blocks = new ArrayList<>();
    private final WireWriter writer = new WireWriter();
    private final Map<String, Integer> indexesByTopic = new HashMap<>();
    private Map<String, Integer> countsByTopic = new LinkedHashMap<>();

    void addOutput(String topic, byte[] key, byte[] value, byte[] encodedHeaders) {
      writer.writeVarint(indexesByTopic.computeIfAbsent(topic, name -> indexesByTopic.size()));
      RecordView.write(writer, key, value, encodedHeaders);
      countsByTopic.merge(topic, 1, Integer::sum);
      if (writer.getSize() + countsByTopic.size() * MAX_TOPIC_BYTES >= TARGET_BYTES) {
        finishBlock();
      }
    }

    List<OutputBlock> build() {
      finishBlock();
      return blocks;
    }

    private void finishBlock() {
      if (!countsByTopic.isEmpty()) {
        blocks.add(
            new OutputBlock(
                countsByTopic, ByteString.copyFrom(writer.getArray(), 0, writer.getSize())));
        writer.clear();
        indexesByTopic.clear();
        countsByTopic = new LinkedHashMap<>();
      }
    }
  }
}
