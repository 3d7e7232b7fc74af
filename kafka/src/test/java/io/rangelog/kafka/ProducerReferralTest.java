package io.rangelog.kafka;

import static java.util.function.Function.identity;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ProducerReferralTest {
  private static final List<Integer> BROKER_IDS = List.of(0, 1, 2);
  private static final int DRAINED_BROKER_ID = 9;
  private static final long FIRST_PRODUCER_ID =
      ProducerIds.createFingerprintedId(/* hasExactRetries= */ true) >>> 41 << 41;

  @Test
  void producersSpreadEvenlyAndOnlyThoseOfAStoppedBrokerMove() {
    List<Long> producerIds =
        LongStream.range(FIRST_PRODUCER_ID, FIRST_PRODUCER_ID + 3000).boxed().toList();

    assertThat(
            producerIds.stream()
                .map(id -> selectBroker(id, BROKER_IDS, /* localBrokerId= */ 0))
                .collect(groupingBy(identity(), counting())))
        .hasSize(3)
        .allSatisfy((_, count) -> assertThat(count).isBetween(900L, 1100L));
    for (long producerId : producerIds) {
      int preferredId = selectBroker(producerId, BROKER_IDS, /* localBrokerId= */ 0);
      assertThat(selectBroker(producerId, BROKER_IDS, DRAINED_BROKER_ID)).isEqualTo(preferredId);
      if (preferredId != 2) {
        assertThat(selectBroker(producerId, List.of(0, 1), 1)).isEqualTo(preferredId);
      }
    }
  }

  @Test
  void producerThatAsksAgainSoonStays() {
    ProducerReferral referral = createReferral(FIRST_PRODUCER_ID);
    long intervalNanos = ProducerReferral.MIN_INTERVAL.toNanos();

    assertThat(referral.referProducer(BROKER_IDS, DRAINED_BROKER_ID, 0)).isPresent();
    assertThat(referral.referProducer(BROKER_IDS, DRAINED_BROKER_ID, intervalNanos - 1)).isEmpty();
    assertThat(referral.referProducer(BROKER_IDS, DRAINED_BROKER_ID, intervalNanos)).isPresent();
  }

  @Test
  void producerWithoutExactRetriesStays() {
    for (long producerId :
        List.of(-1L, 7L, ProducerIds.createFingerprintedId(/* hasExactRetries= */ false))) {
      assertThat(createReferral(producerId).referProducer(BROKER_IDS, DRAINED_BROKER_ID, 0))
          .isEmpty();
    }
  }

  private static int selectBroker(long producerId, List<Integer> brokerIds, int localBrokerId) {
    return createReferral(producerId)
        .referProducer(brokerIds, localBrokerId, /* nowNanos= */ 0)
        .orElse(localBrokerId);
  }

  private static ProducerReferral createReferral(long producerId) {
    ProducerReferral referral = new ProducerReferral();
    referral.setProducerId(producerId);
    return referral;
  }
}
