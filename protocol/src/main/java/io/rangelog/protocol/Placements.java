package io.rangelog.protocol;

import io.rangelog.protocol.proto.Placement;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** The sentences in which operators read the placement planner's reasons. */
public final class Placements {
  private static final int MAX_LISTED_BROKER_COUNT = 6;

  private Placements() {}

  /** Returns one sentence per slow broker, per hot key, and for a lack of spare capacity. */
  public static List<String> listWarnings(Placement placement) {
    List<String> warnings = new ArrayList<>();
    placement.getSlowBrokersList().forEach(broker -> warnings.add(describeSlowBroker(broker)));
    for (Placement.HotKey key : placement.getHotKeysList()) {
      warnings.add(
          ("one key of topic %s is most of the load of the saturated broker %d, and no move"
                  + " divides a key: spread its records over several keys")
              .formatted(key.getTopicName(), key.getBrokerId()));
    }
    if (placement.getRackLossPercent() > 100) {
      warnings.add(
          ("without the largest rack, the load would be about %d%% of the other racks' capacity:"
                  + " add brokers")
              .formatted(placement.getRackLossPercent()));
    }
    return warnings;
  }

  /** Returns what was moved and why, without the time. */
  public static String describeMove(Placement.Move move) {
    return String.format(
        Locale.ROOT,
        "%.1f%% of the keys of topic %s from %s to %s, because %s",
        100 * move.getKeyFraction(),
        move.getTopicName(),
        describeBrokers(move.getSourceBrokerIdsList()),
        describeBrokers(move.getTargetBrokerIdsList()),
        describeReason(move.getReason()));
  }

  private static String describeSlowBroker(Placement.SlowBroker broker) {
    String resource = describeResource(broker.getBottleneck());
    return broker.getDelayMillis() > 0
        ? "records wait %d ms for the %s of broker %d, which has a leader weight of %d%%"
            .formatted(
                broker.getDelayMillis(), resource, broker.getBrokerId(), broker.getWeightPercent())
        : "broker %d has a leader weight of %d%%, because records have waited for its %s"
            .formatted(broker.getBrokerId(), broker.getWeightPercent(), resource);
  }

  private static String describeResource(Placement.Resource resource) {
    return switch (resource) {
      case CPU -> "CPU";
      case LINK -> "network link";
      case DISK -> "disk or followers";
      case NONE, UNRECOGNIZED -> "resources";
    };
  }

  private static String describeReason(Placement.Reason reason) {
    return switch (reason) {
      case BACKLOG -> "their records waited for a saturated leader";
      case IMBALANCE -> "the leaders' loads differed from their shares";
      case MORE_LEADERS -> "the topic needed more leaders";
      case FEWER_LEADERS -> "the topic needed fewer leaders";
      case COMPACTION -> "the keys of its leaders were scattered";
      case REASON_UNSPECIFIED, UNRECOGNIZED -> "of a reason that this release does not know";
    };
  }

  private static String describeBrokers(List<Integer> brokerIds) {
    if (brokerIds.size() > MAX_LISTED_BROKER_COUNT) {
      return brokerIds.size() + " brokers";
    }
    return (brokerIds.size() == 1 ? "broker " : "brokers ")
        + brokerIds.stream().map(String::valueOf).collect(Collectors.joining(", "));
  }
}
