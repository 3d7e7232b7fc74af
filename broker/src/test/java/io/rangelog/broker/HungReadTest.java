package io.rangelog.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Consumers of a replica whose disk does not answer reads. */
class HungReadTest extends DataPlaneFixture {
  /** Exceeds the reads that one delivery loop runs at a time. */
  private static final int CONSUMER_COUNT = 40;

  private TestStream stream;
  private long endPosition;

  @Test
  void runningAndWaitingReadsRedirectTheirConsumersOnce() {
    createStreamOnDisk();

    b.disk.setHung(true);
    List<TestClient> consumers =
        Stream.generate(() -> TestClient.createConsumer(this, b, stream, ALL, 0))
            .limit(CONSUMER_COUNT)
            .toList();
    runForMillis(1000);
    assertThat(consumers).allSatisfy(consumer -> assertThat(consumer.redirects).hasSize(1));

    b.disk.setHung(false);
    TestClient laterConsumer = TestClient.createConsumer(this, b, stream, ALL, 0);
    waitUntil(() -> laterConsumer.position == endPosition);
    assertThat(laterConsumer.values).containsExactly(0L);
    assertThat(consumers).allSatisfy(consumer -> assertThat(consumer.values).isEmpty());
    assertThat(consumers).allSatisfy(consumer -> assertThat(consumer.redirects).hasSize(1));
  }

  @Test
  void readThatIsAsSlowAsTheLastOneIsDelivered() {
    createStreamOnDisk();
    assertThat(readSlowly().values).isEmpty();
    assertThat(readSlowly().values).containsExactly(0L);
  }

  private TestClient readSlowly() {
    b.disk.setHung(true);
    TestClient consumer = TestClient.createConsumer(this, b, stream, ALL, 0);
    runForMillis(12_000);
    b.disk.setHung(false);
    runForMillis(200);
    return consumer;
  }

  private void createStreamOnDisk() {
    stream = openStream(ALL, a, b, c);
    TestClient.createProducer(this, a).sendAndWait(LOWER_KEY, 0);
    endPosition = stream.fence(a);
    stream.close(stream.replicas, endPosition, createRun(ALL, 0, endPosition));
    // After a checkpoint, a restart empties the tail cache.
    runForMillis(35_000);
    b.restart();
    runForMillis(1000);
  }
}
