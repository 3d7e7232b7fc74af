package io.rangelog.client.group;

import com.google.protobuf.ByteString;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.GroupConsumer;
import io.rangelog.client.GroupOptions;
import io.rangelog.client.RangelogException;
import io.rangelog.client.StartPosition;
import io.rangelog.client.consume.MovableConsumer;
import io.rangelog.client.consume.ResolvedStart;
import io.rangelog.client.consume.TopicOrigins;
import io.rangelog.client.control.CallGuard;
import io.rangelog.client.control.ControlClient;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.cursor.CursorCodec;
import io.rangelog.protocol.cursor.PositionMaps;
import io.rangelog.protocol.cursor.TopicCursor;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.GetRoutes;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Creates the workers of one client, and ends them with it. Used on the loop. */
public final class GroupJoiner {
  private final GroupContext context;
  private final ControlClientPool controlClients;
  private final Set<GroupSession> sessions = new LinkedHashSet<>();

  public GroupJoiner(GroupContext context) {
    this.context = context;
    this.controlClients = new ControlClientPool(context);
  }

  /** One call of {@link #joinGroup}. */
  private record JoinCall(
      GroupOptions options,
      @Nullable CallGuard guard,
      @Nullable GroupMembership previous,
      Predicate<JoinedWorker> onJoined,
      Consumer<RangelogException> onFailure) {}

  /**
   * Adds a worker to a group.
   *
   * @param previous restricts the join to that group, which is then never created
   * @param onJoined returns false if nobody takes the worker, which then leaves
   */
  public void joinGroup(
      String topic,
      String name,
      GroupOptions options,
      @Nullable CallGuard guard,
      @Nullable GroupMembership previous,
      Predicate<JoinedWorker> onJoined,
      Consumer<RangelogException> onFailure) {
    JoinCall call = new JoinCall(options, guard, previous, onJoined, onFailure);
    context
        .control()
        .sendRequest(
            ControlRequest.newBuilder()
                .setTopicName(topic)
                .setGetRoutes(GetRoutes.newBuilder().setPurpose(GetRoutes.Purpose.CONSUME)),
            response -> {
              GroupId group =
                  new GroupId(
                      topic,
                      response.getRoutes().getTopicId(),
                      name,
                      TopicOrigins.fromRoutes(response.getRoutes()));
              if (previous != null && previous.topicId() != group.topicId()) {
                onFailure.accept(
                    new RangelogException(
                        ErrorCode.TOPIC_NOT_FOUND,
                        "topic '" + topic + "' was deleted, and another one has its name"));
              } else if (options.consumerOptions().stopAtEnd()) {
                startWorkerWithEnd(group, call);
              } else {
                startWorker(group, call, null);
              }
            },
            onFailure);
  }

  /** Makes all workers leave their groups, and then runs {@code onClosed}. */
  public void closeWorkers(RangelogException reason, Runnable onClosed) {
    List<GroupSession> open = List.copyOf(sessions);
    open.forEach(session -> session.close(reason));
    var unused =
        CompletableFuture.allOf(
                open.stream().map(GroupSession::getStopFuture).toArray(CompletableFuture<?>[]::new))
            .thenRun(onClosed);
  }

  /** Ends all workers without telling their coordinators. */
  public void stopWorkers(RangelogException reason) {
    List.copyOf(sessions).forEach(session -> session.stop(reason));
    controlClients.closeClients();
  }

  private void startWorkerWithEnd(GroupId group, JoinCall call) {
    context.resolveCursor(
        group,
        StartPosition.latest(),
        end -> startWorker(group, call, CursorCodec.decode(end.toByteArray())),
        call.onFailure());
  }

  private void startWorker(GroupId group, JoinCall call, @Nullable TopicCursor end) {
    GroupOptions options = call.options();
    SliceReader reader =
        new SliceReader(
            (positionMap, timeline) ->
                startConsumer(group, options, group.toTopicCursor(positionMap, timeline), end),
            options.checkpointStore() != null);
    Worker worker = new Worker(context.getLoop(), group, reader, options);
    ControlClient control = controlClients.acquireClient();
    GroupSession session =
        new GroupSession(context, control, group, options, worker, call.previous());
    var unusedRelease =
        session.getStopFuture().thenRun(() -> controlClients.releaseClient(control));
    Consumer<RangelogException> onFailure =
        error -> {
          session.stop(error);
          call.onFailure().accept(error);
        };
    Runnable onJoined =
        () -> {
          sessions.add(session);
          var unused = session.getStopFuture().thenRun(() -> sessions.remove(session));
          GroupConsumer consumer =
              new GroupConsumerHandle(context, group, worker, session, options);
          if (!call.onJoined()
              .test(
                  new JoinedWorker(
                      consumer, session.getMembership(), worker::getStepCount, worker::hasLease))) {
            var unusedClose = consumer.closeAsync();
          }
        };
    // The start is resolved only for a new group, because "latest" needs a quorum for every key.
    session.joinGroup(
        ByteString.EMPTY,
        call.guard(),
        onJoined,
        error -> {
          if (error.getCode() != ErrorCode.GROUP_NOT_FOUND || call.previous() != null) {
            onFailure.accept(error);
            return;
          }
          context.resolveCursor(
              group,
              options.start(),
              cursor -> session.joinGroup(cursor, call.guard(), onJoined, onFailure),
              onFailure);
        });
  }

  private MovableConsumer startConsumer(
      GroupId group, GroupOptions options, TopicCursor cursor, @Nullable TopicCursor end) {
    IntervalMap<Long> endPositions =
        end == null
            ? null
            : PositionMaps.raisePositions(cursor.positions(), end.rebaseEndOnto(cursor.timeline()));
    ResolvedStart start =
        new ResolvedStart(
            group.topic(),
            cursor,
            endPositions,
            /* positionsOnly= */ false,
            /* stopsAtFork= */ true);
    return context.consumerFactory().apply(start, options.consumerOptions());
  }
}
