package io.rangelog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.DeliveryBatch;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.WireWriter;
import io.rangelog.runtime.Connection;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

class CorruptDeliveryTest {
  private static final ConsumerOptions OPTIONS = ConsumerOptions.createDefault();

  private final ClientSimulation simulation = new ClientSimulation();

  @Test
  void intactBatchIsRead() {
    assertThat(readAllRecords(OPTIONS, CorruptDeliveryTest::sendBatch)).isEmpty();
  }

  @Test
  void corruptBatchClosesItsConnectionAndLosesNothing() {
    List<String> errors =
        readAllRecords(
            OPTIONS,
            (connection, delivery) -> {
              byte[] payload = compressDelivery(delivery);
              payload[payload.length - 1]++;
              connection.send(FrameType.DELIVERY_BATCH, payload);
            });

    assertThat(errors).singleElement().asString().contains("zstd", "checksum");
  }

  @Test
  void oversizedBatchClosesItsConnectionAndLosesNothing() {
    List<String> errors =
        readAllRecords(
            OPTIONS,
            (connection, delivery) ->
                connection.send(FrameType.DELIVERY_BATCH, new WireWriter().writeVarint(1 << 30)));

    assertThat(errors).singleElement().asString().contains("declares 1073741824 bytes");
  }

  @Test
  void batchBeyondTheCreditClosesItsConnectionAndLosesNothing() {
    List<String> errors =
        readAllRecords(
            OPTIONS.withPrefetchBytes(1),
            (connection, delivery) -> {
              sendBatch(connection, delivery);
              sendBatch(connection, delivery);
            });

    assertThat(errors).singleElement().asString().contains("a credit of -");
  }

  /** Returns the errors that have closed a connection. */
  private List<String> readAllRecords(
      ConsumerOptions options, BiConsumer<Connection, byte[]> firstDeliverySender) {
    simulation.expectsMalformedFrames = true;
    simulation.topic.deliverySenders.add(firstDeliverySender);
    for (int index = 0; index < 100; index++) {
      simulation.appendRecord("key-" + index % 17, "v" + index);
    }

    Consumer consumer = simulation.createConsumer(StartPosition.earliest(), options);

    assertThat(simulation.pollValues(consumer, 100))
        .containsExactlyInAnyOrderElementsOf(simulation.topic.listValues());
    return simulation.malformedFrameErrors;
  }

  private static void sendBatch(Connection connection, byte[] delivery) {
    connection.send(FrameType.DELIVERY_BATCH, compressDelivery(delivery));
  }

  private static byte[] compressDelivery(byte[] delivery) {
    DeliveryBatch batch = new DeliveryBatch();
    batch.addDelivery(delivery, ByteBuffer.allocate(0));
    return batch.buildPayload().toByteArray();
  }
}
