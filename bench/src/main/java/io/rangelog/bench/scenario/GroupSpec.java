package io.rangelog.bench.scenario;

import java.time.Duration;

/**
 * Makes the workers of each service a consumer group.
 *
 * @param hasStableNames whether a restarted worker joins under its previous name
 */
public record GroupSpec(Duration commitInterval, boolean hasStableNames) {
  static final class Json {
    Duration commitEvery = Duration.ofMillis(100);
    boolean stableNames;

    GroupSpec createSpec(FieldChecker fields) {
      return new GroupSpec(fields.requirePositive("commitEvery", commitEvery), stableNames);
    }
  }
}
