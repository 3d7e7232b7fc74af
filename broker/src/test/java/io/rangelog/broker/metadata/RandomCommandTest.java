package io.rangelog.broker.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.broker.metadata.proto.Change;
import io.rangelog.broker.metadata.proto.Command;
import io.rangelog.broker.metadata.proto.PendingOperation;
import io.rangelog.broker.metadata.proto.Snapshot;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.Messages;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Applies valid, stale and repeated changes, and compares the state with a linear-scan model. */
class RandomCommandTest {
  private static final int STEP_COUNT = 400;

  private final List<Run> deletedRuns = new ArrayList<>();
  private final Map<Long, Long> lastPositionsByStreamId = new HashMap<>();
  private SplittableRandom random;
  private MetadataFixture fixture;
  private Topic topic;

  static IntStream getSeeds() {
    return IntStream.range(0, 30);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void tilingLocationsAndSnapshotsHold(int seed) {
    random = new SplittableRandom(seed);
    fixture = new MetadataFixture(random.nextInt(1, 12));
    topic = fixture.getTopic();
    ShardMetadata follower = copyState(false);
    for (int step = 0; step < STEP_COUNT; step++) {
      int commandCount = fixture.commands.size();
      applyRandomChange();
      for (Command command : fixture.commands.subList(commandCount, fixture.commands.size())) {
        follower.apply(command);
      }
      if (step % 10 == 0) {
        assertThat(SnapshotEncoder.encode(follower)).isEqualTo(encodeState());
        follower = copyState(step % 20 == 0);
        for (Topic copy : List.of(topic, follower.findTopic(MetadataFixture.TOPIC_ID))) {
          MetadataAssertions.assertConsistent(copy, deletedRuns);
          assertLocationsMatchModel(copy);
        }
      }
    }
  }

  @Test
  void unknownFormatVersionIsRefused() {
    byte[] snapshot = Snapshot.newBuilder().setFormatVersion(7).build().toByteArray();

    assertThatThrownBy(() -> new SnapshotDecoder(0, snapshot))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("format version 7");
  }

  private ShardMetadata copyState(boolean usesGeneratedEncoding) {
    byte[] snapshot = encodeState();
    // Earlier versions wrote the field order and the packing of the generated classes.
    if (usesGeneratedEncoding) {
      snapshot = Messages.parse(Snapshot.parser(), snapshot).toByteArray();
    }
    SnapshotDecoder decoder = new SnapshotDecoder(MetadataFixture.SHARD, snapshot);
    while (decoder.decodeNext()) {}
    return decoder.getMetadata();
  }

  private byte[] encodeState() {
    return SnapshotEncoder.encode(fixture.metadata);
  }

  private void applyRandomChange() {
    HashInterval range = pickElement(topic.getRanges()).interval();
    OpenStream stream = pickElement(topic.getOpenStreams());
    switch (random.nextInt(14)) {
      case 0, 1 -> fixture.startSplit(range);
      case 2 -> {
        HashInterval parent = range.getDepth() == 0 ? range : range.getParent();
        fixture.startSplitOrMerge(parent, List.of(parent.first()));
      }
      case 3 -> fixture.startHandoff(pickInterval(), 3, 4, 5);
      case 4 ->
          fixture.startHandoff(
              pickInterval(),
              Change.StartHandoff.newBuilder().setTargetStreamId(stream.getStreamId()));
      case 5 -> {
        // The log may end before the open marker of an unconfirmed Open.
        long endPosition = getLastPosition(stream) + random.nextInt(3);
        fixture.recover(stream, endPosition, random.nextLong(endPosition + 1), 1, 2, 3);
      }
      case 6 -> expireRandomStream();
      case 7 -> {
        Change change = pickElement(fixture.commands).getChanges(0);
        if (!change.hasExpireStream()) {
          fixture.apply(change.toBuilder());
        }
      }
      default -> advanceRandomOperation(stream);
    }
  }

  private void advanceRandomOperation(OpenStream stream) {
    if (stream.getOperations().isEmpty()) {
      return;
    }
    PendingOperation operation = pickElement(stream.getOperations());
    if (random.nextInt(10) == 0) {
      fixture.dropHandoff(stream, operation);
      return;
    }
    long position =
        Math.max(getLastPosition(stream), operation.getOpen().getStartPosition())
            + random.nextInt(1, 20);
    lastPositionsByStreamId.put(stream.getStreamId(), position);
    fixture.complete(
        MetadataFixture.createCompletion(stream, operation, position)
            .setLastRecordPosition(random.nextBoolean() ? 0 : random.nextLong(position))
            .setAbandonTarget(random.nextInt(5) == 0));
  }

  private void expireRandomStream() {
    if (!topic.getClosedStreams().isEmpty()) {
      ClosedStream stream = pickElement(topic.getClosedStreams());
      fixture.advanceClocks(MetadataFixture.RETENTION_NANOS + 1);
      fixture.expire(stream.streamId());
      deletedRuns.addAll(stream.runs());
    }
  }

  private void assertLocationsMatchModel(Topic copy) {
    for (int i = 0; i < 5; i++) {
      HashInterval interval = pickInterval();
      long position =
          random.nextLong(-1, topic.getRangeAt(interval.first()).segmentStartPosition() + 10);
      List<IntervalMap.Entry<Location>> locations = copy.locate(interval, position);
      assertThat(IntervalSet.copyOf(locations.stream().map(IntervalMap.Entry::interval).toList()))
          .isEqualTo(IntervalSet.of(interval));
      for (IntervalMap.Entry<Location> entry : locations) {
        assertThat(entry.value())
            .isEqualTo(computeExpectedLocation(entry.interval().first(), position))
            .isEqualTo(computeExpectedLocation(entry.interval().last(), position));
      }
    }
  }

  private Location computeExpectedLocation(long hash, long requestedPosition) {
    long floor =
        deletedRuns.stream()
            .filter(run -> run.interval().contains(hash))
            .filter(run -> !run.isEmpty() && run.lastRecordPosition() > run.startPosition())
            .mapToLong(Run::lastRecordPosition)
            .max()
            .orElse(0);
    if (requestedPosition != Location.EARLIEST_POSITION && requestedPosition < floor) {
      return new Location(requestedPosition, 0, true);
    }
    long position = Math.max(requestedPosition, floor);
    List<Run> runs = new ArrayList<>(topic.getSealedRuns());
    OpenStream owner = topic.getOwner(hash);
    for (IntervalMap.Entry<Long> start : owner.getOwnershipStarts()) {
      runs.add(new Run(owner.getStreamId(), start.interval(), start.value(), Long.MAX_VALUE, 0));
    }
    Run next =
        runs.stream()
            .filter(run -> run.interval().contains(hash) && !run.isEmpty())
            .filter(run -> run.endPosition() > position)
            .min(Comparator.comparingLong(Run::endPosition))
            .orElseThrow();
    return new Location(Math.max(position, next.startPosition()), next.streamId(), false);
  }

  private long getLastPosition(OpenStream stream) {
    return lastPositionsByStreamId.getOrDefault(stream.getStreamId(), 1L);
  }

  private HashInterval pickInterval() {
    List<Range> ranges = List.copyOf(topic.getRanges());
    int firstIndex = random.nextInt(ranges.size());
    return new HashInterval(
        ranges.get(firstIndex).interval().first(),
        ranges.get(random.nextInt(firstIndex, ranges.size())).interval().last());
  }

  private <T> T pickElement(Collection<T> elements) {
    return List.copyOf(elements).get(random.nextInt(elements.size()));
  }
}
