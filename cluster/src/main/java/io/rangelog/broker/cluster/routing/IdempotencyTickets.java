package io.rangelog.broker.cluster.routing;

import io.rangelog.broker.cluster.IdempotencyKeyLog;
import io.rangelog.protocol.proto.CallerKey;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.GroupRequest;
import io.rangelog.protocol.proto.StatusCode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * Keeps a delayed copy of a request from changing anything after its call has returned. A change
 * runs only with a ticket that this gate has issued for its idempotency key, and its answer
 * consumes the ticket. Any other copy only receives a ticket, which a finished call never uses.
 *
 * <p>A gate lives for one term of a Raft leader, and issues tickets only under confirmed
 * leadership. The terms of a call's tickets therefore never fall, and an earlier term cannot commit
 * after a later one has answered. Forgetting a ticket is always safe, so nothing is replicated.
 *
 * <p>An HTTP caller repeats a request under another key. A change therefore also revokes the
 * earlier revocable tickets of its {@link Subject}, which a paused gateway may hold for the first
 * copy. A gateway uses no later one, because its caller has disconnected by then.
 *
 * <p>An HTTP caller with a key of its own may repeat a call after any delay. Its call runs only
 * while the {@link IdempotencyKeyLog} would show an earlier copy. It needs a round trip to that
 * caller for each ticket, so a retryable failure, with which no call returns, leaves its ticket
 * valid.
 */
public final class IdempotencyTickets {
  static final int MAX_UNUSED_TICKET_COUNT = 8192;

  private record RunningCall(long ticket, List<Consumer<ControlResponse>> responders) {}

  /** What all copies of a request have in common. The changes of one group share a subject. */
  private record Subject(String topicName, String groupName, ControlRequest.BodyCase kind) {
    static Subject fromRequest(ControlRequest request) {
      return new Subject(
          request.getTopicName(), request.getGroupRequest().getGroupName(), request.getBodyCase());
    }
  }

  private record UnusedTicket(long ticket, Subject subject, boolean isRevocable) {
    UnusedTicket(long ticket, ControlRequest request) {
      this(ticket, Subject.fromRequest(request), request.getRevocable());
    }
  }

  private final RandomGenerator random;
  private final Consumer<Runnable> confirmLeadership;
  private final Function<ControlRequest, IdempotencyKeyLog> getKeyHistory;
  private final BiConsumer<ControlRequest, Consumer<ControlResponse>> handler;
  private final SequencedMap<Long, UnusedTicket> unusedTicketsByKey = new LinkedHashMap<>();
  private final Map<Long, RunningCall> runningCallsByKey = new HashMap<>();

  /** Creates a gate for requests that no HTTP caller makes. */
  public IdempotencyTickets(
      RandomGenerator random,
      Consumer<Runnable> confirmLeadership,
      BiConsumer<ControlRequest, Consumer<ControlResponse>> handler) {
    this(random, confirmLeadership, _ -> IdempotencyKeyLog.UNBOUNDED, handler);
  }

  /**
   * Creates a gate in front of {@code handler}.
   *
   * @param handler must change nothing for a request after it has answered that request
   */
  public IdempotencyTickets(
      RandomGenerator random,
      Consumer<Runnable> confirmLeadership,
      Function<ControlRequest, IdempotencyKeyLog> getKeyHistory,
      BiConsumer<ControlRequest, Consumer<ControlResponse>> handler) {
    this.random = random;
    this.getKeyHistory = getKeyHistory;
    this.confirmLeadership = confirmLeadership;
    this.handler = handler;
  }

  public void onRequest(ControlRequest request, Consumer<ControlResponse> responder) {
    long key = request.getIdempotencyKey();
    long ticket = request.getTicket();
    RunningCall running = runningCallsByKey.get(key);
    // A request without a key is never repeated.
    if (key == 0 || !needsTicket(request)) {
      handler.accept(request, responder);
    } else if (running != null && running.ticket() == ticket) {
      running.responders().add(responder);
    } else if (running == null
        && new UnusedTicket(ticket, request).equals(unusedTicketsByKey.get(key))) {
      consumeTicket(request);
      runCall(request, responder);
    } else {
      confirmLeadership.accept(() -> responder.accept(createTicketResponse(request)));
    }
  }

  private void consumeTicket(ControlRequest request) {
    // Concurrent joins must not delay each other, and a late one only adds a worker that expires.
    if (request.hasTopicName() && !request.getGroupRequest().hasJoin()) {
      Subject subject = Subject.fromRequest(request);
      List<Long> revokedKeys =
          unusedTicketsByKey.entrySet().stream()
              .takeWhile(entry -> entry.getKey() != request.getIdempotencyKey())
              .filter(
                  entry ->
                      entry.getValue().isRevocable() && entry.getValue().subject().equals(subject))
              .map(Map.Entry::getKey)
              .toList();
      revokedKeys.forEach(unusedTicketsByKey::remove);
    }
    unusedTicketsByKey.remove(request.getIdempotencyKey());
  }

  private ControlResponse createTicketResponse(ControlRequest request) {
    ControlResponse.Builder response =
        ControlResponse.newBuilder().setNewTicket(issueTicket(request));
    if (request.hasCallerKey()) {
      CallerKey key = request.getCallerKey();
      response.setKeyAnchor(
          key.hasAnchor() ? key.getAnchor() : getKeyHistory.apply(request).getAnchor());
    }
    return response.build();
  }

  private void runCall(ControlRequest request, Consumer<ControlResponse> responder) {
    if (request.getCallerKey().hasAnchor()
        && !getKeyHistory.apply(request).coversChangesAfter(request.getCallerKey().getAnchor())) {
      responder.accept(
          Failures.createResponse(
                  StatusCode.INVALID_ARGUMENT,
                  "the change has expired: the cluster no longer knows whether an earlier request"
                      + " with this idempotencyKey was applied; check the state, and use a new key")
              .toBuilder()
              .setTicketConsumed(true)
              .build());
      return;
    }
    RunningCall call = new RunningCall(request.getTicket(), new ArrayList<>(List.of(responder)));
    runningCallsByKey.put(request.getIdempotencyKey(), call);
    handler.accept(
        request,
        response -> {
          runningCallsByKey.remove(request.getIdempotencyKey());
          boolean keepsTicket =
              request.hasCallerKey() && response.getFailure().getCode() == StatusCode.UNAVAILABLE;
          if (keepsTicket) {
            addUnusedTicket(request, call.ticket());
          }
          ControlResponse outcome = response.toBuilder().setTicketConsumed(!keepsTicket).build();
          call.responders().forEach(each -> each.accept(outcome));
        });
  }

  /** A key has at most one valid ticket. */
  private long issueTicket(ControlRequest request) {
    long key = request.getIdempotencyKey();
    RunningCall running = runningCallsByKey.get(key);
    if (running != null) {
      return running.ticket();
    }
    UnusedTicket unused = unusedTicketsByKey.get(key);
    if (unused != null && unused.equals(new UnusedTicket(unused.ticket(), request))) {
      return unused.ticket();
    }
    long ticket = random.nextLong(1, Long.MAX_VALUE);
    addUnusedTicket(request, ticket);
    return ticket;
  }

  private void addUnusedTicket(ControlRequest request, long ticket) {
    unusedTicketsByKey.putLast(request.getIdempotencyKey(), new UnusedTicket(ticket, request));
    if (unusedTicketsByKey.size() > MAX_UNUSED_TICKET_COUNT) {
      unusedTicketsByKey.pollFirstEntry();
    }
  }

  private static boolean needsTicket(ControlRequest request) {
    return switch (request.getBodyCase()) {
      case CREATE_TOPIC,
          ALTER_TOPIC,
          DELETE_TOPIC,
          SET_BROKER_MODE,
          FINALIZE_UPGRADE,
          DECLARE_BROKER_LOST,
          RESTORE_CLUSTER,
          ACKNOWLEDGE_LOSS ->
          true;
      case FORCE_OPERATIONS -> !request.hasProgressTopicId();
      case GROUP_REQUEST -> needsTicket(request.getGroupRequest());
      // A repeated InitCluster or step of a restore has no effect.
      case GET_CLUSTER_STATUS,
          LIST_TOPICS,
          DESCRIBE_TOPIC,
          GET_ROUTES,
          LOCATE,
          LOCATE_KEY,
          LIST_SEALS,
          LIST_UPLOADS,
          GET_HEALTH,
          INIT_CLUSTER,
          RESTORE_FROM_ARCHIVE,
          BODY_NOT_SET ->
          false;
    };
  }

  private static boolean needsTicket(GroupRequest request) {
    return switch (request.getBodyCase()) {
      case JOIN, RESET, DELETE, SKIP, DISCARD_OUTPUT -> true;
      // A heartbeat carries its worker's whole state, and is valid only while that is a member.
      case HEARTBEAT,
          OPEN_OUTBOX,
          WATCH,
          DESCRIBE,
          LIST_GROUPS,
          GET_STAGING_POSITION,
          BODY_NOT_SET ->
          false;
    };
  }
}
