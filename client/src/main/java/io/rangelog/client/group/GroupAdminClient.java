package io.rangelog.client.group;

import com.google.protobuf.ByteString;
import io.rangelog.client.Admin;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.GroupAdmin;
import io.rangelog.client.GroupDescription;
import io.rangelog.client.RangelogException;
import io.rangelog.client.SkippedRecords;
import io.rangelog.client.StartPosition;
import io.rangelog.client.control.CallGuard;
import io.rangelog.protocol.cursor.CursorCodec;
import io.rangelog.protocol.outbox.OutputId;
import io.rangelog.protocol.proto.ClusterStatus;
import io.rangelog.protocol.proto.GroupInput;
import io.rangelog.protocol.proto.GroupRequest;
import io.rangelog.protocol.proto.GroupResponse;
import io.rangelog.protocol.proto.GroupSummary;
import io.rangelog.protocol.proto.RecordSkip;
import io.rangelog.protocol.proto.TopicState;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Maps group admin calls to control requests. Thread-safe. */
public final class GroupAdminClient implements GroupAdmin {
  private static final long MIN_PROBED_AGE_IN_LIST_NANOS = 3_000_000_000L;

  private static final int MAX_CONCURRENT_TOPIC_COUNT = 16;

  private final GroupContext context;

  private final Admin admin;

  private final @Nullable CallGuard guard;

  public GroupAdminClient(GroupContext context, Admin admin) {
    this(context, admin, /* guard= */ null);
  }

  private GroupAdminClient(GroupContext context, Admin admin, @Nullable CallGuard guard) {
    this.context = context;
    this.admin = admin;
    this.guard = guard;
  }

  /** Returns an admin whose changes have {@code newGuard}. */
  public GroupAdminClient withGuard(CallGuard newGuard) {
    return new GroupAdminClient(context, admin, newGuard);
  }

  @Override
  public CompletableFuture<List<GroupDescription>> listGroupsAsync(String topic) {
    return submitCall(
        topic,
        state -> admin.getClusterStatusAsync().thenCompose(status -> listGroups(state, status)));
  }

  @Override
  public CompletableFuture<List<GroupDescription>> listAllGroupsAsync() {
    return submitCall(() -> listAllVisibleGroups().thenApply(VisibleGroups::groups));
  }

  public CompletableFuture<VisibleGroups> listVisibleGroupsAsync() {
    return submitCall(this::listAllVisibleGroups);
  }

  @Override
  public CompletableFuture<GroupDescription> describeGroupAsync(String topic, String group) {
    Objects.requireNonNull(group, "group");
    return submitCall(
        topic,
        state ->
            requestSummary(state, group)
                .thenCompose(
                    response ->
                        describeGroups(new GroupDescriber(context, state, 0), response).get(0)));
  }

  @Override
  public CompletableFuture<Void> resetGroupAsync(String topic, String group, StartPosition start) {
    Objects.requireNonNull(group, "group");
    Objects.requireNonNull(start, "start");
    return submitCall(topic, state -> resetGroup(state, group, start).thenApply(response -> null));
  }

  @Override
  public CompletableFuture<SkippedRecords> skipRecordAsync(
      String topic, String group, String inputTopic, byte[] key, Instant appendTime) {
    return skipRecords(
        topic, group, inputTopic, key, Objects.requireNonNull(appendTime, "appendTime"));
  }

  @Override
  public CompletableFuture<SkippedRecords> skipBacklogAsync(
      String topic, String group, String inputTopic, byte[] key) {
    return skipRecords(topic, group, inputTopic, key, null);
  }

  @Override
  public CompletableFuture<Void> deleteGroupAsync(String topic, String group) {
    Objects.requireNonNull(group, "group");
    GroupRequest.Builder body =
        GroupRequest.newBuilder().setDelete(GroupRequest.Delete.getDefaultInstance());
    return submitCall(topic, state -> sendRequest(state, group, body).thenApply(response -> null));
  }

  @Override
  public CompletableFuture<Void> discardOutputsAsync(
      String topic, String group, String outputId, boolean includesLaterOutputs) {
    GroupId names =
        new GroupId(
            Objects.requireNonNull(topic, "topic"), 0, Objects.requireNonNull(group, "group"));
    OutputId output = OutputId.parse(outputId);
    GroupRequest.Builder body = GroupRequest.newBuilder();
    body.getDiscardOutputBuilder()
        .setOutboxId(output.outboxId())
        .setOutputIndex(output.index())
        .setIncludesLaterOutputs(includesLaterOutputs);
    return submitCall(
        () -> names.sendRequest(context.control(), guard, body).thenApply(response -> null));
  }

  private CompletableFuture<List<GroupDescription>> listGroups(
      TopicState topic, ClusterStatus status) {
    GroupDescriber describer = new GroupDescriber(context, topic, MIN_PROBED_AGE_IN_LIST_NANOS);
    List<CompletableFuture<List<GroupDescription>>> shardGroups =
        status.getShardsList().stream()
            .map(shard -> GroupRequest.ListGroups.newBuilder().setShard(shard.getShard()))
            .map(list -> sendRequest(topic, "", GroupRequest.newBuilder().setListGroups(list)))
            .map(call -> call.thenCompose(response -> joinAll(describeGroups(describer, response))))
            .toList();
    return joinAll(shardGroups)
        .thenApply(
            lists ->
                lists.stream()
                    .flatMap(List::stream)
                    .sorted(Comparator.comparing(GroupDescription::name))
                    .toList());
  }

  private CompletableFuture<VisibleGroups> listAllVisibleGroups() {
    return admin
        .listTopicsAsync()
        .thenCompose(topics -> collectGroups(topics, new ArrayList<>()))
        .thenApply(
            lists ->
                new VisibleGroups(lists.stream().flatMap(List::stream).toList(), lists.size()));
  }

  /** Adds a list for each visible one of {@code topics} to {@code groups}, and returns that. */
  private CompletableFuture<List<List<GroupDescription>>> collectGroups(
      List<String> topics, List<List<GroupDescription>> groups) {
    if (topics.isEmpty()) {
      return CompletableFuture.completedFuture(groups);
    }
    int topicCount = Math.min(topics.size(), MAX_CONCURRENT_TOPIC_COUNT);
    return joinAll(topics.stream().limit(topicCount).map(this::listVisibleGroups).toList())
        .thenCompose(
            lists -> {
              lists.forEach(list -> list.ifPresent(groups::add));
              return collectGroups(topics.subList(topicCount, topics.size()), groups);
            });
  }

  /** Is empty if the topic was deleted meanwhile, or the caller may only produce to it. */
  private CompletableFuture<Optional<List<GroupDescription>>> listVisibleGroups(String topic) {
    return listGroupsAsync(topic)
        .thenApply(Optional::of)
        .exceptionallyCompose(
            error ->
                recoverFrom(
                    error,
                    Optional.empty(),
                    ErrorCode.TOPIC_NOT_FOUND,
                    ErrorCode.PERMISSION_DENIED));
  }

  private CompletableFuture<SkippedRecords> skipRecords(
      String topic, String name, String inputTopic, byte[] key, @Nullable Instant appendTime) {
    Objects.requireNonNull(name, "group");
    Objects.requireNonNull(inputTopic, "inputTopic");
    ConsumerOptions options =
        ConsumerOptions.createDefault().withKey(Objects.requireNonNull(key, "key"));
    return submitCall(
        topic,
        state ->
            requestSummary(state, name)
                .thenCompose(
                    response -> {
                      GroupSummary summary = selectInput(response, topic, inputTopic);
                      long topicId =
                          CursorCodec.decode(summary.getCursor().toByteArray()).topicId();
                      return new SkipCall(
                              context,
                              new GroupId(inputTopic, topicId, name),
                              options,
                              appendTime,
                              /* mayBeRepeat= */ guard != null && guard.getIdempotencyKey() != 0,
                              skip -> sendSkip(state, name, inputTopic, skip))
                          .skipRecords(summary);
                    }));
  }

  private CompletableFuture<GroupSummary> sendSkip(
      TopicState topic, String name, String inputTopic, RecordSkip.Builder skip) {
    skip.setInputTopic(inputTopic.equals(topic.getName()) ? "" : inputTopic);
    return sendRequest(topic, name, GroupRequest.newBuilder().setSkip(skip))
        .thenApply(response -> selectInput(response, topic.getName(), inputTopic));
  }

  private static GroupSummary selectInput(GroupResponse response, String topic, String inputTopic) {
    GroupSummary summary = response.getGroups(0);
    if (inputTopic.equals(topic)) {
      return summary;
    }
    return summary.getFurtherInputsList().stream()
        .filter(input -> input.getTopicName().equals(inputTopic))
        .map(input -> summarizeInput(summary, input))
        .findFirst()
        .orElseThrow(
            () ->
                new RangelogException(
                    ErrorCode.INVALID_ARGUMENT,
                    "group '%s' of topic '%s' does not read topic '%s'"
                        .formatted(summary.getName(), topic, inputTopic)));
  }

  /** Returns {@code summary} as it would be for a group of only {@code input}. */
  private static GroupSummary summarizeInput(GroupSummary summary, GroupInput input) {
    return GroupSummary.newBuilder()
        .setName(summary.getName())
        .addAllWorkers(summary.getWorkersList())
        .setCursor(input.getCursor())
        .setFilter(input.getFilter())
        .build();
  }

  private CompletableFuture<GroupResponse> requestSummary(TopicState topic, String name) {
    return sendRequest(
        topic,
        name,
        GroupRequest.newBuilder().setDescribe(GroupRequest.Describe.getDefaultInstance()));
  }

  private CompletableFuture<GroupResponse> resetGroup(
      TopicState topic, String name, StartPosition start) {
    // After a loss, a reset can create a missing group.
    return requestSummary(topic, name)
        .thenApply(response -> response.getGroups(0).getFurtherInputsList())
        .exceptionallyCompose(error -> recoverFrom(error, List.of(), ErrorCode.GROUP_NOT_FOUND))
        .thenCompose(
            furtherInputs -> {
              List<GroupId> inputs =
                  new ArrayList<>(List.of(new GroupId(topic.getName(), topic.getTopicId(), name)));
              furtherInputs.forEach(
                  input -> inputs.add(new GroupId(input.getTopicName(), input.getTopicId(), name)));
              return joinAll(inputs.stream().map(input -> resolveInput(input, start)).toList());
            })
        .thenApply(
            inputs ->
                GroupRequest.Reset.newBuilder()
                    .setCursor(inputs.get(0).getCursor())
                    .addAllFurtherInputs(inputs.subList(1, inputs.size())))
        .thenCompose(reset -> sendRequest(topic, name, GroupRequest.newBuilder().setReset(reset)));
  }

  private CompletableFuture<GroupInput> resolveInput(GroupId input, StartPosition start) {
    CompletableFuture<ByteString> cursor = new CompletableFuture<>();
    context.resolveCursor(input, start, cursor::complete, cursor::completeExceptionally);
    return cursor.thenApply(bytes -> input.describeInput(bytes).build());
  }

  /** Describes the groups of {@code response} in all their topics. */
  private List<CompletableFuture<GroupDescription>> describeGroups(
      GroupDescriber describer, GroupResponse response) {
    List<CompletableFuture<GroupDescription>> groups =
        new ArrayList<>(describer.describeGroups(response));
    for (int index = 0; index < groups.size(); index++) {
      GroupSummary summary = response.getGroups(index);
      for (GroupInput input : summary.getFurtherInputsList()) {
        GroupResponse.Builder view =
            response.toBuilder().clearGroups().addGroups(summarizeInput(summary, input));
        groups.set(
            index,
            groups
                .get(index)
                .thenCompose(group -> addInput(group, input, describer, view.build())));
      }
    }
    return groups;
  }

  private CompletableFuture<GroupDescription> addInput(
      GroupDescription group, GroupInput input, GroupDescriber describer, GroupResponse view) {
    return admin
        .describeTopicAsync(input.getTopicName(), /* includeRanges= */ false)
        .thenCompose(
            state ->
                state.getTopicId() != input.getTopicId()
                    ? CompletableFuture.completedFuture(group)
                    : describer
                        .withTopic(state)
                        .describeGroups(view)
                        .get(0)
                        .thenApply(other -> GroupDescriber.addInput(group, other)))
        .exceptionallyCompose(
            error ->
                recoverFrom(error, group, ErrorCode.TOPIC_NOT_FOUND, ErrorCode.PERMISSION_DENIED));
  }

  /** A previous stage has wrapped the failure in {@code error}. */
  private static <T> CompletableFuture<T> recoverFrom(
      Throwable error, T fallback, ErrorCode... codes) {
    return error.getCause() instanceof RangelogException failure
            && List.of(codes).contains(failure.getCode())
        ? CompletableFuture.completedFuture(fallback)
        : CompletableFuture.failedFuture(error);
  }

  private CompletableFuture<GroupResponse> sendRequest(
      TopicState topic, String name, GroupRequest.Builder body) {
    return new GroupId(topic.getName(), topic.getTopicId(), name)
        .sendRequest(
            context.control(), body.hasDescribe() || body.hasListGroups() ? null : guard, body);
  }

  /** Runs {@code operation} on the loop with the topic's state. */
  private <T> CompletableFuture<T> submitCall(
      String topic, Function<TopicState, CompletableFuture<T>> operation) {
    Objects.requireNonNull(topic, "topic");
    return submitCall(
        () -> admin.describeTopicAsync(topic, /* includeRanges= */ false).thenCompose(operation));
  }

  /** Runs {@code operation} on the loop, and unwraps its failure. */
  private <T> CompletableFuture<T> submitCall(Supplier<CompletableFuture<T>> operation) {
    return context
        .calls()
        .submitCall(
            future -> {
              var unused =
                  operation
                      .get()
                      .whenComplete(
                          (result, error) -> {
                            if (error == null) {
                              future.complete(result);
                            } else {
                              future.completeExceptionally(
                                  error instanceof CompletionException && error.getCause() != null
                                      ? error.getCause()
                                      : error);
                            }
                          });
            });
  }

  private static <T> CompletableFuture<List<T>> joinAll(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(ignored -> futures.stream().map(CompletableFuture::join).toList());
  }
}
