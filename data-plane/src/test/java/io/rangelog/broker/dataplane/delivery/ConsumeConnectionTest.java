package io.rangelog.broker.dataplane.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.proto.Credit;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.SharedBuffer;
import io.rangelog.simulated.Scheduler;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ConsumeConnectionTest {
  private long quotaPauseNanos;

  @Test
  void subscriptionResumesIfADeliveryEndsTheQuotaPause() {
    Scheduler simulation = new Scheduler(1);
    EventLoop loop = simulation.createProcess("broker").createLoop("delivery");
    TaskMeter meter = new TaskMeter(loop);
    CatchUpScheduler scheduler = new CatchUpScheduler(loop, meter, () -> {});
    ConsumeConnection consumer =
        new ConsumeConnection(
            null,
            new ConsumeSocket(scheduler, meter, new DeliveryCounters()),
            createConnection(),
            /* acceptsCompression= */ false);
    consumer.onFrame(
        FrameType.CREDIT, Credit.newBuilder().setSizeBytes(1000).build().toByteArray());
    sendDelivery(consumer, Duration.ofSeconds(1));
    assertThat(consumer.requestCredit(new Subscription(null, consumer, IntervalSet.ALL, 0)))
        .isFalse();

    sendDelivery(consumer, Duration.ZERO);
    consumer.onTick();

    assertThat(scheduler.hasBacklog()).isTrue();
  }

  private void sendDelivery(ConsumeConnection consumer, Duration quotaPause) {
    quotaPauseNanos = quotaPause.toNanos();
    consumer.sendDelivery(
        new DeliveryFrame(new byte[1], new SharedBuffer(ByteBuffer.allocate(1)), 1));
  }

  private Connection createConnection() {
    return (Connection)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Connection.class},
            (_, method, _) -> method.getName().equals("chargeQuota") ? quotaPauseNanos : 0L);
  }
}
