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

  public void joinGroup(
      String topic, String name, GroupOptions options, CompletableFuture<GroupConsumer> future) {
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
              if (options.consumerOptions().stopAtEnd()) {
                startWorkerWithEnd(group, options, future);
              } else {
                startWorker(group, options, null, future);
              }
            },
            future::completeExceptionally);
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

  private void startWorkerWithEnd(
      GroupId group, GroupOptions options, CompletableFuture<GroupConsumer> future) {
    context.resolveCursor(
        group,
        StartPosition.latest(),
        end -> startWorker(group, options, CursorCodec.decode(end.toByteArray()), future),
        future::completeExceptionally);
  }

  private void startWorker(
      GroupId group,
      GroupOptions options,
      @Nullable TopicCursor end,
      CompletableFuture<GroupConsumer> future) {
    SliceReader reader =
        new SliceReader(
            (positionMap, timeline) ->
                startConsumer(group, options, group.toTopicCursor(positionMap, timeline), end),
            options.checkpointStore() != null);
    Worker worker = new Worker(context.getLoop(), reader, options);
    ControlClient control = controlClients.acquireClient();
    GroupSession session = new GroupSession(context, control, group, options, worker);
    var unusedRelease =
        session.getStopFuture().thenRun(() -> controlClients.releaseClient(control));
    Consumer<RangelogException> onFailure =
        error -> {
          session.stop(error);
          future.completeExceptionally(error);
        };
    Runnable onJoined =
        () -> {
          sessions.add(session);
          var unused = session.getStopFuture().thenRun(() -> sessions.remove(session));
          GroupConsumer consumer =
              new GroupConsumerHandle(context, group, worker, session, options.checkpointStore());
          if (!future.complete(consumer)) {
            var unusedClose = consumer.closeAsync();
          }
        };
    // The start is resolved only for a new group, because "latest" needs a quorum for every key.
    session.joinGroup(
        ByteString.EMPTY,
        onJoined,
        error -> {
          if (error.getCode() != ErrorCode.GROUP_NOT_FOUND) {
            onFailure.accept(error);
            return;
          }
          context.resolveCursor(
              group,
              options.start(),
              cursor -> session.joinGroup(cursor, onJoined, onFailure),
              onFailure);
        });
  }

  private MovableConsumer startConsumer(
      GroupId group, GroupOptions options, TopicCursor cursor, @Nullable TopicCursor end) {
    IntervalMap<Long> endPositions =
        end == null
            ? null
            : PositionMaps.raisePositions(
                cursor.positions(), end.rebaseOnto(cursor.timeline()).positions());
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
