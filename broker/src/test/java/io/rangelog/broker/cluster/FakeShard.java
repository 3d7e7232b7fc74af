package io.rangelog.broker.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.proto.StreamCommands;
import io.rangelog.broker.proto.StreamReports;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.Health;
import io.rangelog.protocol.proto.TopicList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * A shard that replicates a list of topic names. CreateTopic appends, ListTopics reads, and any
 * other request stays unanswered. Each report is echoed to its sender as an empty command list.
 */
final class FakeShard implements ShardStateMachine<Integer> {
  /** The longest list that any member of this shard has applied. */
  private final List<String> history;

  private final List<String> names = new ArrayList<>();
  ShardContext<Integer> context;
  int restoreCount;
  int brokerChangeCount;
  int unansweredCount;
  boolean ignoresHealthRequests;

  FakeShard(List<String> history) {
    this.history = history;
  }

  @Override
  public Integer apply(byte[] command) {
    String name = new String(command, UTF_8);
    if (names.size() == history.size()) {
      history.add(name);
    }
    assertThat(name).as("command %d", names.size()).isEqualTo(history.get(names.size()));
    names.add(name);
    return names.size();
  }

  @Override
  public byte[] createSnapshot() {
    return TopicList.newBuilder().addAllNames(names).build().toByteArray();
  }

  @Override
  public void loadSnapshot(byte[] snapshot) {
    assertThat(context).isNull();
    restoreCount++;
    names.clear();
    names.addAll(Messages.parse(TopicList.parser(), snapshot).getNamesList());
  }

  @Override
  public ShardCoordinator startCoordinator(ShardContext<Integer> newContext) {
    assertThat(context).isNull();
    context = newContext;
    return new ShardCoordinator() {
      @Override
      public void onRequest(ControlRequest request, Consumer<ControlResponse> responder) {
        Runnable answer =
            () ->
                responder.accept(
                    ControlResponse.newBuilder()
                        .setTopicList(TopicList.newBuilder().addAllNames(names))
                        .build());
        if (request.hasCreateTopic()) {
          context.propose(request.getTopicName().getBytes(UTF_8), _ -> answer.run());
        } else if (request.hasListTopics()) {
          context.confirmLeadership(answer);
        } else if (request.hasGetHealth() && !ignoresHealthRequests) {
          Health.Builder health = Health.newBuilder();
          health.addShardsBuilder().setShard(request.getShard());
          context.confirmLeadership(
              () -> responder.accept(ControlResponse.newBuilder().setHealth(health).build()));
        } else {
          unansweredCount++;
        }
      }

      @Override
      public void onReports(StreamReports reports) {
        context.sendCommands(
            reports.getSender().getBrokerId(), StreamCommands.getDefaultInstance());
      }

      @Override
      public void onBrokersChanged() {
        brokerChangeCount++;
      }

      @Override
      public void stop() {
        context = null;
      }
    };
  }
}
