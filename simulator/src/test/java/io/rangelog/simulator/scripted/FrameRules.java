package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.simulated.Frame;
import io.rangelog.simulated.FrameInterceptor;
import io.rangelog.simulated.SimulatedNetwork;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Predicate;

/** Holds, drops or records the frames that match a predicate. */
final class FrameRules {
  /** One predicate, and the frames that have matched it. */
  final class Rule {
    private final Predicate<Frame> filter;
    private final FrameInterceptor.Action action;
    private final int maxMatchCount;
    private final SequencedSet<Frame> matches = new LinkedHashSet<>();

    private Rule(Predicate<Frame> filter, FrameInterceptor.Action action, int maxMatchCount) {
      this.filter = filter;
      this.action = action;
      this.maxMatchCount = maxMatchCount;
      rules.add(this);
    }

    boolean hasMatched() {
      return !matches.isEmpty();
    }

    SequencedSet<Frame> getMatches() {
      return matches;
    }

    /** Removes the rule, which must have matched a frame, and delivers what it held. */
    void release() {
      assertThat(matches).as("frames that matched the rule").isNotEmpty();
      rules.remove(this);
      network.releaseHeldFrames();
    }
  }

  private final SimulatedNetwork network;
  private final List<Rule> rules = new ArrayList<>();

  FrameRules(SimulatedNetwork network) {
    this.network = network;
    network.setInterceptor(this::interceptFrame);
  }

  /** Holds each matching frame, and all later frames in its direction of its connection. */
  Rule hold(Predicate<Frame> filter) {
    return new Rule(filter, FrameInterceptor.Action.HOLD, Integer.MAX_VALUE);
  }

  /** Holds the first matching frame, so that a new connection is not affected. */
  Rule holdFirst(Predicate<Frame> filter) {
    return new Rule(filter, FrameInterceptor.Action.HOLD, 1);
  }

  /** Drops the first matching frame, which resets its connection. */
  Rule dropFirst(Predicate<Frame> filter) {
    return new Rule(filter, FrameInterceptor.Action.RESET, 1);
  }

  /** Collects the matching frames that reach their destination host. */
  Rule record(Predicate<Frame> filter) {
    return new Rule(filter, FrameInterceptor.Action.DELIVER, Integer.MAX_VALUE);
  }

  private FrameInterceptor.Action interceptFrame(Frame frame) {
    for (Rule rule : rules) {
      if (rule.action != FrameInterceptor.Action.DELIVER && applyRule(rule, frame)) {
        return rule.action;
      }
    }
    rules.forEach(rule -> applyRule(rule, frame));
    return FrameInterceptor.Action.DELIVER;
  }

  private static boolean applyRule(Rule rule, Frame frame) {
    if (rule.matches.size() < rule.maxMatchCount && rule.filter.test(frame)) {
      rule.matches.add(frame);
      return true;
    }
    return rule.matches.contains(frame);
  }
}
