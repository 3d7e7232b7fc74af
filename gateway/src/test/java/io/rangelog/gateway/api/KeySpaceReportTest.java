package io.rangelog.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.proto.SealList.Seal;
import io.rangelog.protocol.proto.TopicState;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The window has one column per second, and starts at position 0. */
class KeySpaceReportTest {
  private static final long SECOND_NANOS = 1_000_000_000;
  private static final HashInterval LOWER = HashInterval.ALL.getLowerHalf();
  private static final HashInterval UPPER = HashInterval.ALL.getUpperHalf();

  private final TopicState.Builder topic = TopicState.newBuilder();
  private final List<Seal> seals = new ArrayList<>();

  @Test
  void reconstructsRangesThatWereSplitAndMergedOverSeveralLevels() {
    addRange(LOWER, 1);
    addRange(UPPER, 1);
    addSeal(Seal.Kind.SPLIT, HashInterval.ALL, 100);
    addSeal(Seal.Kind.SPLIT, UPPER, 200);
    addSeal(Seal.Kind.MERGE, UPPER, 300, 3, 3, 2);

    JsonNode report = createReport(0, 0);
    assertThat(listRows(report.get("boundaries")))
        .containsExactlyInAnyOrder("64 100 600", "80 200 300", "96 200 300");
    assertThat(List.of(99, 100, 200, 299, 300, 600))
        .map(column -> report.get("rangeCounts").get(column).intValue())
        .containsExactly(1, 2, 4, 4, 2, 2);
    assertThat(listRows(createReport(1, 1).get("boundaries")))
        .containsExactlyInAnyOrder("32 200 300", "64 200 300");
    assertThat(listRows(createReport(1, 0).get("seals"))).containsExactly("split 0 128 100");
  }

  @Test
  void showsTheLeadersBeforeAndAfterAHandoff() {
    addRange(LOWER, 1);
    addRange(UPPER, 2);
    topic
        .addStreamsBuilder()
        .setStreamId(1)
        .addAllReplicaBrokerIds(List.of(7, 8, 9))
        .addSealedRunsBuilder()
        .setInterval(UPPER.toProto())
        .setEndPosition(250 * SECOND_NANOS);
    topic.addStreamsBuilder().setStreamId(2).addAllReplicaBrokerIds(List.of(8, 9, 7));

    JsonNode report = createReport(0, 0);
    assertThat(listRows(report.get("runs")))
        .containsExactly("64 128 0 250 7", "0 64 0 600 7", "64 128 250 600 8");
    assertThat(report.get("recordsPerSecond").get(0).doubleValue()).isEqualTo(1);
  }

  @Test
  void drawsNoHistoryBeforeTheTopicsCreation() {
    addRange(HashInterval.ALL, 1);
    topic.setCreationWallClockNanos(590 * SECOND_NANOS);
    topic.addStreamsBuilder().setStreamId(1).addAllReplicaBrokerIds(List.of(7, 8, 9));

    JsonNode report = createReport(0, 0);
    assertThat(listRows(report.get("runs"))).containsExactly("0 128 590 600 7");
    assertThat(report.get("firstKnownColumn").intValue()).isEqualTo(590);
  }

  @Test
  void sizeDoesNotFollowTheRangeCount() {
    for (long index = 0; index < 1 << 15; index++) {
      addRange(new HashInterval(index << 49, ((index + 1) << 49) - 1), 1);
    }
    JsonNode report = createReport(0, 0);
    assertThat(report.toString()).hasSizeLessThan(32 << 10);
    assertThat(report.get("rangeCounts").get(0).intValue()).isEqualTo(1 << 15);
    assertThat(report.get("recordsPerSecond").get(127).doubleValue()).isEqualTo(256 * 64);
    assertThat(createReport(9, 511).get("boundaries")).hasSize(63);
  }

  @Test
  void marksWhereTheSealLogStarts() {
    addRange(HashInterval.ALL, 1);
    addSeal(Seal.Kind.HANDOFF, HashInterval.ALL, 100);
    addSeal(Seal.Kind.HANDOFF, HashInterval.ALL, 200);
    assertThat(createReport(0, 0).get("firstKnownColumn").intValue()).isZero();
    seals.removeFirst();
    assertThat(createReport(0, 0).get("firstKnownColumn").intValue()).isEqualTo(200);
  }

  private void addRange(HashInterval interval, long streamId) {
    topic
        .addRangesBuilder()
        .setInterval(interval.toProto())
        .setStreamId(streamId)
        .setRecordsPerSecond(64);
  }

  private void addSeal(Seal.Kind kind, HashInterval interval, int second, Integer... parentDepths) {
    seals.add(
        Seal.newBuilder()
            .setSealNumber(seals.size() + 1)
            .setKind(kind)
            .setInterval(interval.toProto())
            .setPosition(second * SECOND_NANOS)
            .addAllParentDepths(List.of(parentDepths))
            .build());
  }

  private JsonNode createReport(int depth, long index) {
    Duration window = Duration.ofSeconds(KeySpaceReport.COLUMN_COUNT);
    KeySpaceReport report = new KeySpaceReport(depth, index, Instant.EPOCH.plus(window), window);
    return JsonMapper.shared().readTree(report.createReport(topic.build(), seals).toString());
  }

  private static List<String> listRows(JsonNode array) {
    return array
        .valueStream()
        .map(row -> String.join(" ", row.valueStream().map(JsonNode::asString).toList()))
        .toList();
  }
}
