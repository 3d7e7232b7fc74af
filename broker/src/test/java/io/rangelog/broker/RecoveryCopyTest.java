package io.rangelog.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class RecoveryCopyTest extends DataPlaneFixture {
  /** The fixture's reads return one block each. */
  private static final int BLOCK_COUNT = 80;

  @Test
  void copySharesEachFsyncBetweenSeveralResponses() {
    TestStream stream = openStream(ALL, a, b, c);
    TestClient producer = TestClient.createProducer(this, a);
    network.partition(List.of(a.host), List.of(c.host));
    for (int sequence = 0; sequence < BLOCK_COUNT; sequence++) {
      producer.sendAndWait(LOWER_KEY, sequence);
    }
    a.losePower();
    long endPosition = stream.fence(b);
    stream.fence(c);
    c.disk.setSyncDelayNanos(30_000_000);
    long syncCount = c.disk.getSyncCount();

    stream.copy(c, endPosition);

    assertThat(c.disk.getSyncCount() - syncCount).isLessThan(BLOCK_COUNT / 2);
  }
}
