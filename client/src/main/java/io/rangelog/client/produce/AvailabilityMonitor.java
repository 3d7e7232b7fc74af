package io.rangelog.client.produce;

import io.rangelog.client.common.LoopContext;
import io.rangelog.client.common.Ticker;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether any key of a client is available. A route without failures proves nothing,
 * because the client may have sent nothing on it, so this probes the leaders of such routes.
 */
final class AvailabilityMonitor {
  private static final long PROBE_INTERVAL_NANOS = 500_000_000;

  /** Shorter than the time after which a key counts as unavailable. */
  private static final long EVIDENCE_NANOS = 2_000_000_000L;

  private record Target(TopicSender topic, String address) {}

  private final LoopContext context;

  // These count ticks, so that a pause of this process is no outage.
  private long nanosSinceCommit = EVIDENCE_NANOS;
  private long unansweredNanos;

  private @Nullable Target lastResponder;
  private long nanosSinceTopicProbe = PROBE_INTERVAL_NANOS;

  AvailabilityMonitor(LoopContext context) {
    this.context = context;
  }

  /** A leader has committed a record or a probe. */
  void onCommit() {
    nanosSinceCommit = 0;
    unansweredNanos = 0;
  }

  boolean hasRecentCommit() {
    return nanosSinceCommit < EVIDENCE_NANOS;
  }

  boolean areProbesUnanswered() {
    return unansweredNanos >= EVIDENCE_NANOS;
  }

  void onTick(Iterable<TopicSender> topics, boolean needsEvidence, long nowNanos) {
    nanosSinceCommit += Ticker.INTERVAL_NANOS;
    nanosSinceTopicProbe += Ticker.INTERVAL_NANOS;
    if (!needsEvidence) {
      unansweredNanos = 0;
    } else if (nanosSinceCommit >= PROBE_INTERVAL_NANOS) {
      if (unansweredNanos % PROBE_INTERVAL_NANOS == 0) {
        sendProbes(topics, nowNanos);
      }
      unansweredNanos += Ticker.INTERVAL_NANOS;
    }
  }

  /**
   * Runs {@code onAvailable} if one leader of {@code topic} commits. Frequent calls are dropped.
   */
  void probeTopic(TopicSender topic, Runnable onAvailable) {
    List<String> addresses = topic.listAvailableLeaders(context.loop().getMonotonicNanos());
    if (!addresses.isEmpty() && nanosSinceTopicProbe >= PROBE_INTERVAL_NANOS) {
      nanosSinceTopicProbe = 0;
      String address = addresses.get(context.loop().getRandom().nextInt(addresses.size()));
      LeaderProbe.sendProbe(context, address, topic.getTopicId(), intervals -> onAvailable.run());
    }
  }

  private void sendProbes(Iterable<TopicSender> topics, long nowNanos) {
    if (lastResponder != null) {
      sendProbe(lastResponder);
      lastResponder = null;
      return;
    }
    List<Target> targets = new ArrayList<>();
    for (TopicSender topic : topics) {
      topic
          .listAvailableLeaders(nowNanos)
          .forEach(address -> targets.add(new Target(topic, address)));
    }
    for (int i = 0; i < LeaderProbe.MAX_BATCH_COUNT && !targets.isEmpty(); i++) {
      sendProbe(targets.remove(context.loop().getRandom().nextInt(targets.size())));
    }
  }

  private void sendProbe(Target target) {
    LeaderProbe.sendProbe(
        context,
        target.address(),
        target.topic().getTopicId(),
        intervals -> {
          lastResponder = target;
          onCommit();
        });
  }
}
