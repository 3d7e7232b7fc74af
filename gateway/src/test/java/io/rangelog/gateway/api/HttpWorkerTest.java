package io.rangelog.gateway.api;

import static io.rangelog.gateway.api.Fakes.createFake;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.client.Cursor;
import io.rangelog.client.DataLostException;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.GroupBatch;
import io.rangelog.client.GroupConsumer;
import io.rangelog.client.RangelogException;
import io.rangelog.gateway.http.Request;
import io.rangelog.gateway.http.TestRequests;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.cursor.CursorCodec;
import io.rangelog.protocol.cursor.Timeline;
import io.rangelog.protocol.cursor.TopicCursor;
import io.rangelog.runtime.SharedHeapBudget;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HttpWorkerTest {
  private final List<String> calls = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitOfALossCoversNoRecordOfANewAssignment(boolean hasRecords) {
    GroupBatch batch =
        createFake(GroupBatch.class, name -> name.equals("isEmpty") ? !hasRecords : null);
    GroupConsumer consumer =
        createFake(
            GroupConsumer.class,
            name -> {
              boolean isFirstPoll = name.startsWith("poll") && calls.isEmpty();
              if (name.startsWith("poll") || name.equals("commit") || name.equals("rewind")) {
                calls.add(name);
              }
              if (isFirstPoll) {
                throw createLoss();
              }
              return switch (name) {
                case "commit" -> true;
                case "pollNow" -> batch;
                case "getPrefetchedBytes" -> 0L;
                default -> null;
              };
            });
    HttpWorker worker = new HttpWorker(consumer, /* store= */ null);
    Request request = TestRequests.createEmpty();
    PollSettings settings = PollSettings.readRequest(request, Duration.ZERO);
    EncodingBudget budget = new EncodingBudget(1 << 20, new SharedHeapBudget());
    assertThatThrownBy(() -> worker.pollBatch(budget, settings, request))
        .hasMessageContaining("lost");

    worker.commitBatch("1", /* recordCount= */ null);

    assertThat(calls).endsWith("pollNow", hasRecords ? "rewind" : "commit");
  }

  @Test
  void lossIsReportedAlthoughTheFollowingPollFails() {
    GroupConsumer consumer =
        createFake(
            GroupConsumer.class,
            name -> {
              if (name.startsWith("poll")) {
                calls.add(name);
                throw calls.size() == 1
                    ? createLoss()
                    : new RangelogException(ErrorCode.TIMEOUT, "the poll has failed");
              }
              if (name.equals("commit") || name.equals("rewind")) {
                calls.add(name);
              }
              return name.equals("getPrefetchedBytes") ? 0L : null;
            });
    HttpWorker worker = new HttpWorker(consumer, /* store= */ null);
    Request request = TestRequests.createEmpty();
    PollSettings settings = PollSettings.readRequest(request, Duration.ZERO);
    EncodingBudget budget = new EncodingBudget(1 << 20, new SharedHeapBudget());

    for (int pollIndex = 0; pollIndex < 2; pollIndex++) {
      assertThatThrownBy(() -> worker.pollBatch(budget, settings, request))
          .hasMessageContaining("lost");
    }
    worker.commitBatch("1", /* recordCount= */ null);

    assertThat(calls).hasSize(3).endsWith("pollNow", "rewind");
  }

  private static DataLostException createLoss() {
    IntervalMap<Long> positions = new IntervalMap<>();
    positions.put(HashInterval.ALL, 1L);
    TopicCursor cursor = new TopicCursor(1, 1, positions, Timeline.INITIAL);
    return new DataLostException("records are lost", Cursor.parse(CursorCodec.encode(cursor)));
  }
}
