package io.rangelog.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rangelog.protocol.Block;
import io.rangelog.protocol.BlockBuilder;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.ProducerId;
import io.rangelog.protocol.RecordView;
import io.rangelog.protocol.SpanSet;
import io.rangelog.protocol.WireReader;
import io.rangelog.runtime.Connection;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.BiConsumer;

/** The committed state of a topic, which all fake brokers see at once. */
final class FakeTopic {
  record Stream(long streamId, int leaderIndex) {}

  /** The stream owns the interval in (startPosition, endPosition]. */
  record Run(HashInterval interval, Stream stream, long startPosition, long endPosition) {}

  record StoredRecord(String key, String value, Block block) {
    long getPosition() {
      return block.getLastPosition();
    }
  }

  final long topicId;
  final String name;
  final List<StoredRecord> log = new ArrayList<>();
  final Map<ProducerId, SpanSet> storedSequences = new HashMap<>();
  final IntervalMap<Run> activeRuns = new IntervalMap<>();
  final IntervalMap<Boolean> stalledIntervals = new IntervalMap<>();
  long lossEpoch;

  /** The spans of a request with a lower loss epoch are ignored, as by a real leader. */
  long minReportedLossEpoch;

  private final List<Run> sealedRuns = new ArrayList<>();
  long lastPosition = 1000;

  /** Records at or below this position are deleted. */
  long floorPosition;

  /** Each replaces the sending of one DELIVERY payload. */
  final Queue<BiConsumer<Connection, byte[]>> deliverySenders = new ArrayDeque<>();

  private long nextStreamId = 1;

  FakeTopic(long topicId, String name) {
    this.topicId = topicId;
    this.name = name;
  }

  void moveInterval(HashInterval interval, int leaderIndex) {
    long endPosition = activeRuns.get(interval.first()) == null ? 0 : ++lastPosition;
    for (IntervalMap.Entry<Run> entry : activeRuns.getEntries(interval)) {
      Run run = entry.value();
      sealedRuns.add(new Run(entry.interval(), run.stream(), run.startPosition(), endPosition));
    }
    activeRuns.put(
        interval,
        new Run(interval, new Stream(nextStreamId++, leaderIndex), endPosition, Long.MAX_VALUE));
  }

  /**
   * Returns the runs, clipped to {@code interval}, that hold the records after {@code position}.
   */
  List<IntervalMap.Entry<Run>> locateRuns(HashInterval interval, long position) {
    IntervalMap<Run> runs = new IntervalMap<>(activeRuns);
    for (Run run : sealedRuns) {
      if (run.startPosition() <= position && position < run.endPosition()) {
        runs.put(run.interval(), run);
      }
    }
    return runs.getEntries(interval);
  }

  /** Stores the record unless its sequence is stored, and returns whether it did. */
  boolean appendRecord(ProducerId producerId, long sequence, byte[] encoded) {
    if (!storedSequences.computeIfAbsent(producerId, id -> new SpanSet()).add(sequence)) {
      return false;
    }
    RecordView view = new RecordView();
    view.read(new WireReader(encoded));
    BlockBuilder builder = new BlockBuilder(0);
    builder.addRecord(view.computeKeyHash(), encoded, 0, encoded.length);
    log.add(
        new StoredRecord(
            new String(encoded, view.getKeyOffset(), view.getKeyLength(), UTF_8),
            new String(encoded, view.getValueOffset(), view.getValueLength(), UTF_8),
            builder.buildRecordBlock(++lastPosition, List.of())));
    return true;
  }

  List<Block> readBlocks(long afterPosition, int maxCount) {
    int first = log.size();
    while (first > 0 && log.get(first - 1).getPosition() > afterPosition) {
      first--;
    }
    return log.subList(first, Math.min(log.size(), first + maxCount)).stream()
        .map(StoredRecord::block)
        .toList();
  }

  List<String> listValues() {
    return log.stream().map(StoredRecord::value).toList();
  }
}
