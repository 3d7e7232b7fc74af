package io.rangelog.client.group;

import com.google.protobuf.ByteString;
import io.rangelog.client.Admin;
import io.rangelog.client.GroupAdmin;
import io.rangelog.client.GroupDescription;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.proto.ClusterStatus;
import io.rangelog.protocol.proto.GroupRequest;
import io.rangelog.protocol.proto.GroupResponse;
import io.rangelog.protocol.proto.GroupStatus;
import io.rangelog.protocol.proto.TopicState;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;

/** Maps group admin calls to control requests. Thread-safe. */
public final class GroupAdminClient implements GroupAdmin {
  private static final long MIN_PROBED_AGE_IN_LIST_NANOS = 3_000_000_000L;

  private final GroupContext context;

  private final Admin admin;

  public GroupAdminClient(GroupContext context, Admin admin) {
    this.context = context;

    this.admin = admin;
  }

  @Override
  public CompletableFuture<List<GroupDescription>> listGroupsAsync(String topic) {
    return submitCall(
        topic,
        state -> admin.getClusterStatusAsync().thenCompose(status -> listGroups(state, status)));
  }

  @Override
  public CompletableFuture<GroupDescription> describeGroupAsync(String topic, String group) {
    Objects.requireNonNull(group, "group");
    GroupRequest.Builder body =
        GroupRequest.newBuilder().setDescribe(GroupRequest.Describe.getDefaultInstance());
    return submitCall(
        topic,
        state ->
            sendRequest(state, group, body)
                .thenCompose(
                    response ->
                        new GroupDescriber(context, state, 0).describeGroups(response).get(0)));
  }

  @Override
  public CompletableFuture<Void> resetGroupAsync(String topic, String group, StartPosition start) {
    Objects.requireNonNull(group, "group");
    Objects.requireNonNull(start, "start");
    return submitCall(topic, state -> resetGroup(state, group, start).thenApply(response -> null));
  }

  @Override
  public CompletableFuture<Void> deleteGroupAsync(String topic, String group) {
    Objects.requireNonNull(group, "group");
    GroupRequest.Builder body =
        GroupRequest.newBuilder().setDelete(GroupRequest.Delete.getDefaultInstance());
    return submitCall(topic, state -> sendRequest(state, group, body).thenApply(response -> null));
  }

  private CompletableFuture<List<GroupDescription>> listGroups(
      TopicState topic, ClusterStatus status) {
    GroupDescriber describer = new GroupDescriber(context, topic, MIN_PROBED_AGE_IN_LIST_NANOS);
    List<CompletableFuture<List<GroupDescription>>> shardGroups =
        status.getShardsList().stream()
            .map(shard -> GroupRequest.ListGroups.newBuilder().setShard(shard.getShard()))
            .map(list -> sendRequest(topic, "", GroupRequest.newBuilder().setListGroups(list)))
            .map(call -> call.thenCompose(response -> joinAll(describer.describeGroups(response))))
            .toList();
    return joinAll(shardGroups)
        .thenApply(
            lists ->
                lists.stream()
                    .flatMap(List::stream)
                    .sorted(Comparator.comparing(GroupDescription::name))
                    .toList());
  }

  private CompletableFuture<GroupResponse> resetGroup(
      TopicState topic, String name, StartPosition start) {
    CompletableFuture<ByteString> cursor = new CompletableFuture<>();
    context.resolveCursor(
        new GroupId(topic.getName(), topic.getTopicId(), name),
        start,
        cursor::complete,
        cursor::completeExceptionally);
    return cursor
        .thenApply(bytes -> GroupRequest.Reset.newBuilder().setCursor(bytes))
        .thenCompose(reset -> sendRequest(topic, name, GroupRequest.newBuilder().setReset(reset)));
  }

  private CompletableFuture<GroupResponse> sendRequest(
      TopicState topic, String name, GroupRequest.Builder body) {
    GroupId group = new GroupId(topic.getName(), topic.getTopicId(), name);
    CompletableFuture<GroupResponse> future = new CompletableFuture<>();
    context
        .control()
        .sendRequest(
            group.createRequest(body),
            response -> {
              if (response.getGroupResponse().getStatus() == GroupStatus.GROUP_STATUS_OK) {
                future.complete(response.getGroupResponse());
              } else {
                future.completeExceptionally(group.toException(response.getGroupResponse()));
              }
            },
            future::completeExceptionally);
    return future;
  }

  /** Runs {@code operation} on the loop with the topic's state, and unwraps its failure. */
  private <T> CompletableFuture<T> submitCall(
      String topic, Function<TopicState, CompletableFuture<T>> operation) {
    Objects.requireNonNull(topic, "topic");
    return context
        .calls()
        .submitCall(
            future -> {
              var unused =
                  admin
                      .describeTopicAsync(topic, /* includeRanges= */ false)
                      .thenCompose(operation)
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
