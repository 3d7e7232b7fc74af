package io.rangelog.broker.dataplane.producerstate.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.ProducerId;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ProducerOwnersTest {
  private static final long NAMED_OWNER_ID = 1;
  private static final long AUTOMATIC_OWNER_ID = 3;

  @Test
  void automaticIdsStopCountingWithinAnHourAndNamedOnesWithinWeeks() {
    ProducerOwners owners = new ProducerOwners();
    for (int index = 0; index < 1000; index++) {
      owners.addProducer(NAMED_OWNER_ID, ProducerId.fromName("run-" + index), 0);
      owners.addProducer(AUTOMATIC_OWNER_ID, ProducerId.createAutomatic("run-" + index), 0);
    }
    long hourNanos = TimeUnit.HOURS.toNanos(1);

    assertThat(owners.estimateProducerCount(AUTOMATIC_OWNER_ID, 0)).isEqualTo(1000);
    assertThat(owners.estimateProducerCount(AUTOMATIC_OWNER_ID, hourNanos)).isLessThan(1);
    assertThat(owners.estimateProducerCount(NAMED_OWNER_ID, hourNanos)).isGreaterThan(990);
    assertThat(owners.estimateProducerCount(NAMED_OWNER_ID, TimeUnit.DAYS.toNanos(60)))
        .isLessThan(1);
  }
}
