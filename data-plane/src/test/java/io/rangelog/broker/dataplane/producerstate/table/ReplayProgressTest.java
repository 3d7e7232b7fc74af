package io.rangelog.broker.dataplane.producerstate.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.proto.ProducerScope;
import io.rangelog.protocol.HashInterval;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplayProgressTest {
  private static final List<ProducerScope> SCOPES =
      LongStream.rangeClosed(1, 1000)
          .mapToObj(
              idMask ->
                  ProducerScope.newBuilder()
                      .setInterval(HashInterval.ALL.toProto())
                      .setIdMask(idMask)
                      .build())
          .toList();

  private final Coverage coverage = new Coverage();

  @ParameterizedTest
  @ValueSource(ints = {2027, 2050, 2100})
  void recoveryOfLostStateIsNoProgress(int year) {
    new LostHistory(coverage).markRecovered(HashInterval.ALL, computePosition(year));

    assertThat(SCOPES).allMatch(scope -> ReplayProgress.getPosition(coverage, scope) == 0);
  }

  @Test
  void markerOfRelease03StillCountsAsARecoveryAndAsNoProgress() {
    long position = computePosition(2027);
    LostHistory history = new LostHistory(coverage);
    history.addLoss(HashInterval.ALL, new LostHistory.Loss(position, 0, 1, 0));

    coverage.add(HashInterval.ALL, 1L << 62, (1L << 62) + position);

    assertThat(history.getLoss(/* keyHash= */ 0)).isNull();
    assertThat(SCOPES).allMatch(scope -> ReplayProgress.getPosition(coverage, scope) == 0);
  }

  @Test
  void eachScopeKeepsItsProgressBesideARecovery() {
    long position = computePosition(2027);
    new LostHistory(coverage).markRecovered(HashInterval.ALL, position);
    ReplayProgress.fillWindow(coverage, SCOPES.get(0));

    ReplayProgress.addPosition(coverage, SCOPES.get(1), position);

    assertThat(ReplayProgress.getPosition(coverage, SCOPES.get(1)))
        .isBetween(position - TimeUnit.SECONDS.toNanos(2), position);
    assertThat(ReplayProgress.getPosition(coverage, SCOPES.get(2))).isZero();
  }

  private static long computePosition(int year) {
    return TimeUnit.SECONDS.toNanos(Instant.parse(year + "-01-01T00:00:00Z").getEpochSecond());
  }
}
