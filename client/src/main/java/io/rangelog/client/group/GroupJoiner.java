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
import io.rangelog.protocol.GroupLimits;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.cursor.CursorCodec;
import io.rangelog.protocol.cursor.PositionMaps;
import io.rangelog.protocol.cursor.TopicCursor;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.GetRoutes;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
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

  /** Returns {@code topics} in a group's order, and throws if they do not fit {@code options}. */
  public static List<String> sortTopics(List<String> topics, GroupOptions options) {
    List<String> sorted = List.copyOf(new TreeSet<>(topics));
    if (sorted.isEmpty()
        || sorted.size() != topics.size()
        || sorted.size() > GroupLimits.MAX_TOPICS_PER_GROUP) {
      throw new IllegalArgumentException(
          "topics must have 1 to %d different names, but is %s"
              .formatted(GroupLimits.MAX_TOPICS_PER_GROUP, topics));
    }
    if (!sorted.containsAll(options.filtersByTopic().keySet())) {
      throw new IllegalArgumentException(
          "options has a filter for a topic that is not among " + topics);
    }
    if (sorted.size() > 1 && options.checkpointStore() != null) {
      throw new IllegalArgumentException("a group over several topics takes no checkpoint store");
    }
    return sorted;
  }

  /**
   * Adds a worker to a group.
   *
   * @param topics in ascending order
   * @param previous restricts the join to that group, which is then never created
   * @param onJoined returns false if nobody takes the worker, which then leaves
   */
  public void joinGroup(
      List<String> topics,
      String name,
      GroupOptions options,
      @Nullable CallGuard guard,
      @Nullable GroupMembership previous,
      Predicate<JoinedWorker> onJoined,
      Consumer<RangelogException> onFailure) {
    JoinCall call = new JoinCall(options, guard, previous, onJoined, onFailure);
    CallSequence.<String, GroupId>mapInOrder(
        topics,
        (topic, onFound) -> lookUpTopic(topic, name, onFound, onFailure),
        inputs -> {
          if (previous != null && previous.topicId() != inputs.get(0).topicId()) {
            onFailure.accept(
                new RangelogException(
                    ErrorCode.TOPIC_NOT_FOUND,
                    "topic '" + topics.get(0) + "' was deleted, and another one has its name"));
          } else if (options.consumerOptions().stopAtEnd()) {
            resolveCursors(
                inputs, StartPosition.latest(), ends -> startWorker(inputs, call, ends), onFailure);
          } else {
            startWorker(inputs, call, List.of());
          }
        });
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

  private void lookUpTopic(
      String topic, String name, Consumer<GroupId> onFound, Consumer<RangelogException> onFailure) {
    context
        .control()
        .sendRequest(
            ControlRequest.newBuilder()
                .setTopicName(topic)
                .setGetRoutes(GetRoutes.newBuilder().setPurpose(GetRoutes.Purpose.CONSUME)),
            response ->
                onFound.accept(
                    new GroupId(
                        topic,
                        response.getRoutes().getTopicId(),
                        name,
                        TopicOrigins.fromRoutes(response.getRoutes()))),
            onFailure);
  }

  private void resolveCursors(
      List<GroupId> inputs,
      StartPosition start,
      Consumer<List<ByteString>> onResolved,
      Consumer<RangelogException> onFailure) {
    CallSequence.mapInOrder(
        inputs,
        (input, onCursor) -> context.resolveCursor(input, start, onCursor, onFailure),
        onResolved);
  }

  /** {@code ends} has a cursor for each input, or is empty. */
  private void startWorker(List<GroupId> inputs, JoinCall call, List<ByteString> ends) {
    GroupOptions options = call.options();
    GroupId group = inputs.get(0);
    InputReaders readers =
        new InputReaders(
            inputs,
            options.checkpointStore() != null,
            (index, cursor) ->
                startConsumer(
                    inputs.get(index),
                    options,
                    cursor,
                    ends.isEmpty() ? null : CursorCodec.decode(ends.get(index).toByteArray())));
    Worker worker = new Worker(context.getLoop(), group, readers, options);
    ControlClient control = controlClients.acquireClient();
    GroupSession session =
        new GroupSession(context, control, inputs, options, worker, call.previous());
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
        List.of(),
        call.guard(),
        onJoined,
        error -> {
          if (error.getCode() != ErrorCode.GROUP_NOT_FOUND || call.previous() != null) {
            onFailure.accept(error);
            return;
          }
          resolveCursors(
              inputs,
              options.start(),
              cursors -> session.joinGroup(cursors, call.guard(), onJoined, onFailure),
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
    return context.consumerFactory().apply(start, options.getConsumerOptions(group.topic()));
  }
}
