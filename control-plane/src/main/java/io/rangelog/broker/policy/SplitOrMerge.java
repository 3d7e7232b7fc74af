package io.rangelog.broker.policy;

import io.rangelog.protocol.HashInterval;
import java.util.List;

/** A split or merge after which the ranges of {@code interval} start at {@code rangeFirsts}. */
public record SplitOrMerge(HashInterval interval, List<Long> rangeFirsts) {
  static SplitOrMerge createMerge(HashInterval interval) {
    return new SplitOrMerge(interval, List.of(interval.first()));
  }
}
