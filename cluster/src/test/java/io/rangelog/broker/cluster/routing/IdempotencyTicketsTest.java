package io.rangelog.broker.cluster.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.DeleteTopic;
import io.rangelog.protocol.proto.GroupRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class IdempotencyTicketsTest {
  private final List<Consumer<ControlResponse>> startedCalls = new ArrayList<>();
  private final List<ControlResponse> responses = new ArrayList<>();
  private boolean isLeader = true;
  private final IdempotencyTickets gate =
      new IdempotencyTickets(
          new SplittableRandom(1),
          callback -> {
            if (isLeader) {
              callback.run();
            }
          },
          (_, responder) -> startedCalls.add(responder));

  @Test
  void concurrentCopiesShareOneExecution() {
    long ticket = requestTicket(1);
    sendRequest(1, ticket);
    sendRequest(1, ticket);
    assertThat(requestTicket(1)).isEqualTo(ticket);
    assertThat(startedCalls).hasSize(1);

    startedCalls.getFirst().accept(ControlResponse.getDefaultInstance());

    assertThat(responses).hasSize(2).allMatch(ControlResponse::getTicketConsumed);
  }

  @Test
  void deposedLeaderIssuesNoTicket() {
    isLeader = false;

    sendRequest(1, 0);

    assertThat(responses).isEmpty();
  }

  @Test
  void evictedTicketIsInvalid() {
    long ticket = requestTicket(1);
    for (int key = 2; key <= IdempotencyTickets.MAX_UNUSED_TICKET_COUNT + 1; key++) {
      requestTicket(key);
    }

    sendRequest(1, ticket);

    assertThat(startedCalls).isEmpty();
    assertThat(responses.getLast().getNewTicket()).isNotIn(0L, ticket);
  }

  @Test
  void joinsDoNotRevokeEachOthersTickets() {
    ControlRequest.Builder join =
        ControlRequest.newBuilder()
            .setTopicName("parcels")
            .setGroupRequest(
                GroupRequest.newBuilder()
                    .setGroupName("billing")
                    .setJoin(GroupRequest.Join.getDefaultInstance()));
    for (long key : List.of(1L, 2L)) {
      gate.onRequest(join.setIdempotencyKey(key).build(), responses::add);
    }

    for (long key : List.of(1L, 2L)) {
      long ticket = responses.removeFirst().getNewTicket();
      gate.onRequest(join.setIdempotencyKey(key).setTicket(ticket).build(), responses::add);
    }

    assertThat(startedCalls).hasSize(2);
  }

  @Test
  void changeRevokesOnlyEarlierTicketsOfHttpCallers() {
    List<ControlRequest> requests = new ArrayList<>();
    for (int index = 0; index < 4; index++) {
      ControlRequest.Builder request =
          ControlRequest.newBuilder()
              .setTopicName("parcels")
              .setDeleteTopic(DeleteTopic.getDefaultInstance())
              .setIdempotencyKey(index + 1)
              .setRevocable(index != 1);
      gate.onRequest(request.build(), responses::add);
      requests.add(request.setTicket(responses.removeLast().getNewTicket()).build());
    }

    List.of(2, 3, 1).forEach(index -> gate.onRequest(requests.get(index), responses::add));
    assertThat(startedCalls).hasSize(3);

    gate.onRequest(requests.getFirst(), responses::add);
    assertThat(startedCalls).hasSize(3);
    assertThat(responses).singleElement().matches(ControlResponse::hasNewTicket);
  }

  private long requestTicket(long key) {
    sendRequest(key, 0);
    return responses.removeLast().getNewTicket();
  }

  private void sendRequest(long key, long ticket) {
    gate.onRequest(
        ControlRequest.newBuilder()
            .setIdempotencyKey(key)
            .setTicket(ticket)
            .setDeleteTopic(DeleteTopic.getDefaultInstance())
            .build(),
        responses::add);
  }
}
