package io.rangelog.broker.coordinator.request;

import static io.rangelog.broker.coordinator.Responses.createFailure;

import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.coordinator.RangeBudget;
import io.rangelog.protocol.proto.ClusterStatus;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.GetClusterStatus;
import io.rangelog.protocol.proto.ListTopics;
import io.rangelog.protocol.proto.StatusCode;
import io.rangelog.protocol.proto.TopicList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/**
 * Checks that a large topic fits on every member of its shard, beside the topics that other
 * coordinators create at the same time. It reserves the ranges first, and then reads the
 * reservations of the other shards, so of two concurrent creations at least one sees the other. If
 * both give up, their clients retry after different delays.
 *
 * <p>Near the limit on topics, a small topic reserves its slot in the same way. It ignores the
 * shards that have no coordinator, because those create no topics.
 */
final class RangeReservation {
  /** A topic of this size is created without asking, also while another shard is unavailable. */
  private static final int MAX_UNCHECKED_RANGE_COUNT = 4096;

  private final CoordinatorContext services;
  private final RangeBudget budget;
  private final int shard;
  private final int rangeCount;
  private final boolean isLarge;
  private final Runnable onReserved;
  private final Consumer<ControlResponse> onRefused;
  private final Map<Integer, ControlResponse> responsesByShard = new HashMap<>();
  private List<Integer> memberIds = List.of();

  /** The other shards that have a member in common with this one. */
  private List<ClusterStatus.Shard> otherShards = List.of();

  private RangeReservation(
      CoordinatorContext services,
      int rangeCount,
      Runnable onReserved,
      Consumer<ControlResponse> onRefused) {
    this.services = services;
    this.budget = services.rangeBudget();
    this.shard = services.metadata().getShard();
    this.rangeCount = rangeCount;
    this.isLarge = isLarge(services, rangeCount);
    this.onReserved = onReserved;
    this.onRefused = onRefused;
  }

  static boolean isRequired(CoordinatorContext services, int rangeCount) {
    return isLarge(services, rangeCount)
        || services.rangeBudget().isNearTopicLimit(countBrokers(services));
  }

  static int countBrokers(CoordinatorContext services) {
    return services.brokers().getView().getLeaderCandidateIds().size();
  }

  private static boolean isLarge(CoordinatorContext services, int rangeCount) {
    return rangeCount > MAX_UNCHECKED_RANGE_COUNT
        || rangeCount > services.rangeBudget().getPlannableRangeCount(/* isForced= */ false);
  }

  /**
   * Runs one of the callbacks, unless the term ends first. The reservation ends before that, so
   * {@code onReserved} must reserve the ranges again before it returns.
   */
  static void reserveRanges(
      CoordinatorContext services,
      int rangeCount,
      Runnable onReserved,
      Consumer<ControlResponse> onRefused) {
    RangeReservation reservation =
        new RangeReservation(services, rangeCount, onReserved, onRefused);
    reservation.addReservation(1);
    reservation.sendRequest(
        ControlRequest.newBuilder().setGetClusterStatus(GetClusterStatus.getDefaultInstance()),
        reservation::onClusterStatus);
  }

  private void sendRequest(ControlRequest.Builder request, Consumer<ControlResponse> responder) {
    budget
        .getRequestSender()
        .sendRequest(
            request.build(), response -> services.loop().execute(() -> responder.accept(response)));
  }

  private void onClusterStatus(ControlResponse response) {
    if (isLarge && response.hasFailure()) {
      refuse(StatusCode.UNAVAILABLE, response.getFailure().getMessage());
      return;
    }
    List<ClusterStatus.Shard> shards = response.getClusterStatus().getShardsList();
    memberIds =
        shards.stream()
            .filter(entry -> entry.getShard() == shard)
            .flatMap(entry -> entry.getMemberBrokerIdsList().stream())
            .toList();
    otherShards =
        shards.stream()
            .filter(entry -> entry.getShard() != shard)
            .filter(entry -> !Collections.disjoint(entry.getMemberBrokerIdsList(), memberIds))
            .toList();
    for (ClusterStatus.Shard other : otherShards) {
      sendRequest(
          ControlRequest.newBuilder()
              .setShard(other.getShard())
              .setListTopics(ListTopics.getDefaultInstance()),
          list -> {
            responsesByShard.put(other.getShard(), list);
            finishIfAnswered();
          });
    }
    finishIfAnswered();
  }

  private void finishIfAnswered() {
    if (responsesByShard.size() < otherShards.size()) {
      return;
    }
    for (ClusterStatus.Shard other : otherShards) {
      ControlResponse response = Objects.requireNonNull(responsesByShard.get(other.getShard()));
      if (response.hasFailure() && (isLarge || other.hasCoordinatorBrokerId())) {
        refuse(
            StatusCode.UNAVAILABLE,
            "cannot check that %d more ranges fit: %s"
                .formatted(rangeCount, response.getFailure().getMessage()));
        return;
      }
    }
    long freeCount = budget.getMaxRangeCount() - budget.countRanges(shard);
    long unusedCount = freeCount - sumForFullestMember(TopicList::getRangeCount);
    long unreservedCount =
        freeCount
            - sumForFullestMember(list -> list.getRangeCount() + list.getReservedRangeCount());
    if (isLarge && rangeCount > unusedCount) {
      refuse(StatusCode.INVALID_ARGUMENT, budget.describeShortage(rangeCount, unusedCount));
    } else if (isLarge && budget.getReservedRangeCount(shard) > unreservedCount) {
      refuse(
          StatusCode.UNAVAILABLE,
          "%d more ranges do not fit beside the topics that are being created"
              .formatted(rangeCount));
    } else if (countUnseenTopics() > Math.max(0, budget.countFreeTopics(countBrokers(services)))) {
      refuse(StatusCode.UNAVAILABLE, "no further topic fits beside those that are being created");
    } else {
      addReservation(-1);
      onReserved.run();
    }
  }

  private void addReservation(int sign) {
    budget.reserveRanges(shard, (long) sign * rangeCount);
    budget.reserveTopics(shard, sign);
  }

  private long countUnseenTopics() {
    return responsesByShard.entrySet().stream()
        .mapToLong(
            entry -> budget.countUnseenTopics(entry.getKey(), entry.getValue().getTopicList()))
        .sum();
  }

  private long sumForFullestMember(ToLongFunction<TopicList> getCount) {
    return memberIds.stream()
        .mapToLong(
            brokerId ->
                otherShards.stream()
                    .filter(other -> other.getMemberBrokerIdsList().contains(brokerId))
                    .map(other -> Objects.requireNonNull(responsesByShard.get(other.getShard())))
                    .map(ControlResponse::getTopicList)
                    .mapToLong(getCount)
                    .sum())
        .max()
        .orElse(0);
  }

  private void refuse(StatusCode code, String message) {
    addReservation(-1);
    onRefused.accept(createFailure(code, message));
  }
}
