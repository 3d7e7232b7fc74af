package io.rangelog.simulator.scale;

import java.util.ArrayList;
import java.util.List;

/**
 * The size of a scale run.
 *
 * @param rangeCount the created ranges of all topics
 * @param peakRecordsPerSecond the modelled rate of all topics at the peak
 * @param rateDivisor divides the simulated rate and the rate thresholds of the policies alike, so
 *     that the policies decide as they do at the modelled rate
 */
record ClusterShape(
    long seed,
    int brokerCount,
    int clientCount,
    int rangeCount,
    int busyTopicCount,
    int quietTopicCount,
    double peakRecordsPerSecond,
    double splitRecordsPerSecond,
    int rateDivisor,
    SimulatedHardware hardware) {
  static final int RACK_COUNT = 3;
  private static final int QUIET_TOPIC_RANGE_COUNT = 16;
  private static final double QUIET_LOAD_FRACTION = 0.05;

  /** A topic, with its fraction of the cluster's records. */
  record TopicShape(String name, int rangeCount, double loadFraction) {}

  ClusterShape {
    requireAtLeast("brokerCount", brokerCount, 2 * RACK_COUNT);
    requireAtLeast("clientCount", clientCount, 1);
    requireAtLeast("busyTopicCount", busyTopicCount, 1);
    requireAtLeast("quietTopicCount", quietTopicCount, 0);
    requireAtLeast(
        "rangeCount", rangeCount, busyTopicCount + quietTopicCount * QUIET_TOPIC_RANGE_COUNT);
    requireAtLeast("peakRecordsPerSecond", peakRecordsPerSecond, 0);
    requireAtLeast("splitRecordsPerSecond", splitRecordsPerSecond, 1);
    requireAtLeast("rateDivisor", rateDivisor, 1);
  }

  List<TopicShape> getTopics() {
    double busyFraction = quietTopicCount == 0 ? 1 : 1 - QUIET_LOAD_FRACTION;
    int busyRangeCount = (rangeCount - quietTopicCount * QUIET_TOPIC_RANGE_COUNT) / busyTopicCount;
    List<TopicShape> topics = new ArrayList<>();
    for (int index = 0; index < busyTopicCount; index++) {
      topics.add(new TopicShape("busy" + index, busyRangeCount, busyFraction / busyTopicCount));
    }
    for (int index = 0; index < quietTopicCount; index++) {
      topics.add(
          new TopicShape(
              "quiet" + index, QUIET_TOPIC_RANGE_COUNT, QUIET_LOAD_FRACTION / quietTopicCount));
    }
    return topics;
  }

  private static void requireAtLeast(String name, double value, int minimum) {
    if (!(value >= minimum)) {
      throw new IllegalArgumentException(
          "%s must be at least %d, but is %s".formatted(name, minimum, value));
    }
  }
}
