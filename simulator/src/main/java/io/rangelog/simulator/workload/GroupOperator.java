package io.rangelog.simulator.workload;

import io.rangelog.client.Cursor;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.GroupAdmin;
import io.rangelog.client.SkippedRecords;
import io.rangelog.protocol.cursor.CursorCodec;
import io.rangelog.protocol.cursor.PositionMaps;
import io.rangelog.simulator.history.GroupHistory;
import io.rangelog.simulator.scenario.Draws;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** Skips a record that a group has polled recently, or its key's backlog, from time to time. */
final class GroupOperator {
  private final GroupApplication application;
  private final GroupHistory group;
  private final RandomGenerator random;
  private final ClientSession session;

  GroupOperator(GroupApplication application, ClientSession session) {
    this.application = application;
    this.group = application.getHistory();
    this.random = application.getRandom();
    this.session = session;
  }

  void scheduleSkip() {
    session
        .loop()
        .schedule(
            Draws.drawNanos(random, 500, 30_000),
            () -> {
              if (!application.isDraining()) {
                findLatestDeliveries()
                    .ifPresentOrElse(
                        deliveries -> skipRecords(Draws.drawElement(random, deliveries)),
                        this::scheduleSkip);
              }
            });
  }

  private Optional<List<GroupHistory.Delivery>> findLatestDeliveries() {
    return group.getEvents().reversed().stream()
        .map(
            event ->
                event instanceof GroupHistory.Poll poll
                    ? poll.batch().deliveries()
                    : List.<GroupHistory.Delivery>of())
        .filter(deliveries -> !deliveries.isEmpty())
        .findFirst();
  }

  private void skipRecords(GroupHistory.Delivery delivery) {
    boolean isBacklog = random.nextBoolean();
    GroupHistory.Skip skip = group.addSkip(delivery.record(), isBacklog);
    GroupAdmin admin = session.client().getGroupAdmin();
    String topic = group.getRead().getTopic().name();
    byte[] key = delivery.record().getKey().getBytes(StandardCharsets.UTF_8);
    CompletableFuture<SkippedRecords> call =
        isBacklog
            ? admin.skipBacklogAsync(topic, group.getName(), key)
            : admin.skipRecordAsync(
                topic, group.getName(), key, Instant.ofEpochSecond(0, delivery.position()));
    session.handleResult(
        call,
        skipped -> {
          skip.markEnded(session.getNowNanos());
          skip.setResult(getPosition(skipped.start()), getPosition(skipped.end()));
          scheduleSkip();
        },
        failure -> {
          skip.markEnded(session.getNowNanos());
          if (!ClientSession.hasCode(failure, ErrorCode.TIMEOUT)) {
            ClientSession.requireCode(
                failure, ErrorCode.INVALID_ARGUMENT, ErrorCode.CURSOR_EXPIRED, ErrorCode.DATA_LOST);
            group.removeRefusedSkip(skip);
          }
          scheduleSkip();
        });
  }

  private static long getPosition(Cursor cursor) {
    return PositionMaps.findMinPosition(CursorCodec.decode(cursor.toBytes()).positions());
  }
}
