package io.rangelog.broker.dataplane.delivery;

import io.rangelog.runtime.LoopUsage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds out whether one delivery loop is what limits its lagging consumers, and then sends some of
 * them to other replicas. Any thread may call the getters.
 */
final class SaturationMonitor {
  static final long SAMPLE_INTERVAL_NANOS = 1_000_000_000;

  /** Busy time omits the wait for a core after a wake-up, so a saturated loop stays below 1. */
  private static final double MIN_BUSY_FRACTION = 0.75;

  /** A few fast replays keep any loop busy, and would do the same on another replica. */
  private static final int MIN_WAITING_CONSUMER_COUNT = 4;

  private static final int MIN_SAMPLE_COUNT = 2;

  /** Peers that became saturated at the same time have reported that by then. */
  private static final int MIN_REDIRECT_SAMPLE_COUNT = 5;

  /** Few enough that the receiving brokers report their own saturation before most have moved. */
  private static final int REDIRECTED_SHARE_DIVISOR = 8;

  private LoopUsage previousUsage;
  private volatile int saturatedSampleCount;
  private volatile int laggingSubscriptionCount;

  SaturationMonitor(LoopUsage usage) {
    previousUsage = usage;
  }

  boolean isSaturated() {
    return saturatedSampleCount >= MIN_SAMPLE_COUNT;
  }

  int getLaggingSubscriptionCount() {
    return laggingSubscriptionCount;
  }

  void addSample(LoopUsage usage, List<Subscription> laggingSubscriptions, boolean mayRedirect) {
    boolean isBusy = usage.subtract(previousUsage).getBusyFraction() >= MIN_BUSY_FRACTION;
    previousUsage = usage;
    laggingSubscriptionCount = laggingSubscriptions.size();
    List<List<Subscription>> consumers =
        isBusy ? groupByWaitingConsumer(laggingSubscriptions) : List.of();
    int previousCount = saturatedSampleCount;
    saturatedSampleCount = consumers.size() < MIN_WAITING_CONSUMER_COUNT ? 0 : previousCount + 1;
    if (saturatedSampleCount >= MIN_REDIRECT_SAMPLE_COUNT && mayRedirect) {
      consumers.subList(0, Math.ceilDiv(consumers.size(), REDIRECTED_SHARE_DIVISOR)).stream()
          .flatMap(List::stream)
          .forEach(subscription -> subscription.stream.redirectSaturated(subscription));
    }
  }

  /** Those nearest to the tail come first, since another replica must read their backlog again. */
  private static List<List<Subscription>> groupByWaitingConsumer(List<Subscription> subscriptions) {
    Map<ConsumeConnection, List<Subscription>> subscriptionsByConsumer = new LinkedHashMap<>();
    subscriptions.stream()
        .filter(subscription -> subscription.consumer.getCreditBytes() > 0)
        .sorted(Comparator.comparingLong(subscription -> -subscription.position))
        .forEach(
            subscription ->
                subscriptionsByConsumer
                    .computeIfAbsent(subscription.consumer, _ -> new ArrayList<>())
                    .add(subscription));
    return List.copyOf(subscriptionsByConsumer.values());
  }
}
