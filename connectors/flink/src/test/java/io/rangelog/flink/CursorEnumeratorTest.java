package io.rangelog.flink;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.ClientConfig;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import org.apache.flink.api.connector.source.SplitEnumeratorContext;
import org.junit.jupiter.api.Test;

class CursorEnumeratorTest {
  /** The supplier reads the present token, and Flink keeps the enumerator across task restarts. */
  @Test
  @SuppressWarnings("unchecked")
  void failedProgressRequestReadsTheClientConfigAgain() throws Exception {
    AtomicInteger configCount = new AtomicInteger();
    List<BiConsumer<Object, Throwable>> periodicHandlers = new ArrayList<>();
    var context =
        (SplitEnumeratorContext<CursorSplit>)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {SplitEnumeratorContext.class},
                (_, _, arguments) ->
                    periodicHandlers.add((BiConsumer<Object, Throwable>) arguments[1]));
    try (ServerSocket silentBroker = new ServerSocket(0, 100, InetAddress.getLoopbackAddress())) {
      String address = "127.0.0.1:" + silentBroker.getLocalPort();
      SourceSettings settings =
          new SourceSettings(
              null,
              () -> {
                if (configCount.incrementAndGet() == 2) {
                  throw new IllegalStateException("the token file is missing");
                }
                return ClientConfig.createBuilder(address)
                    .setRequestTimeout(Duration.ofMillis(100))
                    .build();
              },
              "parcels",
              null,
              null,
              /* isBounded= */ false,
              1,
              Duration.ZERO,
              false);
      try (CursorEnumerator enumerator = new CursorEnumerator(context, settings, List.of())) {
        enumerator.start();

        for (int count = 0; count < 3000 && configCount.get() < 3; count++) {
          periodicHandlers.getFirst().accept(true, null);
          Thread.sleep(10);
        }
      }
    }

    assertThat(configCount).hasValue(3);
  }
}
