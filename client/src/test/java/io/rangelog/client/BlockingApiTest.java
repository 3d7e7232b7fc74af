package io.rangelog.client;

import static io.rangelog.client.ClientSimulation.TOPIC;
import static io.rangelog.client.ClientSimulation.toBytes;
import static io.rangelog.client.ClientSimulation.toText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.runtime.netty.NettyRuntime;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Runs the blocking API on real threads, against a fake broker on a loopback socket. */
@Timeout(60)
class BlockingApiTest {
  private final List<Throwable> brokerErrors = new CopyOnWriteArrayList<>();
  private final NettyRuntime brokerRuntime = new NettyRuntime("fake-broker", brokerErrors::add);
  private RangelogClient client;

  @BeforeEach
  void startBrokerAndClient() throws IOException {
    String address;
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = socket.getInetAddress().getHostAddress() + ":" + socket.getLocalPort();
    }
    new FakeCluster(List.of(address))
        .startBroker(0, brokerRuntime.createLoop("main"), brokerRuntime.getNetwork());
    client =
        RangelogClient.connect(
            ClientConfig.createBuilder(address)
                .setIoThreadCount(2)
                .setSendBufferBytes(20_000)
                .build());
    client.getAdmin().createTopic(TOPIC);
  }

  @AfterEach
  void stopBrokerAndClient() {
    client.close();
    brokerRuntime.close();
    assertThat(brokerErrors).isEmpty();
  }

  @Test
  void blocksConcurrentSendersOnFullBufferAndKeepsTheirOrder() throws InterruptedException {
    List<String> values = IntStream.range(0, 1000).mapToObj(Integer::toString).toList();
    try (Producer producer = client.createProducer(TOPIC)) {
      List<Thread> threads = new ArrayList<>();
      for (int i = 0; i < 4; i++) {
        byte[] key = toBytes("key-" + i);
        threads.add(
            new Thread(
                () -> {
                  for (String value : values) {
                    var unused = producer.send(key, toBytes(value));
                  }
                }));
      }
      threads.forEach(Thread::start);
      for (Thread thread : threads) {
        thread.join();
      }
      producer.flush();
    }
    Map<String, List<String>> valuesByKey = new TreeMap<>();
    try (Consumer consumer =
        client.createConsumer(
            TOPIC, StartPosition.earliest(), new ConsumerOptions(true, 4000, false))) {
      while (!consumer.isAtEnd()) {
        for (ConsumerRecord record : consumer.poll(Duration.ofDays(1))) {
          valuesByKey
              .computeIfAbsent(toText(record.getKey()), key -> new ArrayList<>())
              .add(toText(record.getValue()));
        }
      }
    }
    assertThat(valuesByKey.values()).hasSize(4).containsOnly(values);
  }

  @Test
  void pollReturnsEmptyBatchAfterTimeoutAndEndsWhenClientCloses() {
    Consumer consumer = client.createConsumer(TOPIC, StartPosition.latest());
    assertThat(consumer.poll(Duration.ofMillis(10)).isEmpty()).isTrue();
    CompletableFuture<RecordBatch> poll =
        CompletableFuture.supplyAsync(() -> consumer.poll(Duration.ofDays(1)));
    client.close();
    assertThatThrownBy(poll::join).hasMessageContaining("CLOSED");
  }

  @Test
  void blockingCallOnIoThreadFailsInsteadOfDeadlocking() {
    Consumer consumer =
        client.createConsumer(
            TOPIC, StartPosition.latest(), new ConsumerOptions(true, 4000, false));
    CompletableFuture<List<String>> topics =
        CompletableFuture.supplyAsync(client.getAdmin()::listTopics, consumer::notifyWhenReady);
    assertThatThrownBy(topics::join).hasMessageContaining("would deadlock");
  }

  @Test
  void joinOnIoThreadFailsInsteadOfDeadlocking() {
    Producer producer = client.createProducer(TOPIC);
    ConsumerOptions options = new ConsumerOptions(true, 4000, false);
    client.createConsumer(TOPIC, StartPosition.latest(), options);
    // The second consumer shares its I/O thread with the producers.
    Consumer consumer = client.createConsumer(TOPIC, StartPosition.latest(), options);

    CompletableFuture<String> result =
        CompletableFuture.supplyAsync(
            () -> producer.send(toBytes("key"), toBytes("value")).thenApply(Enum::name).join(),
            consumer::notifyWhenReady);

    assertThatThrownBy(result::get).hasMessageContaining("would deadlock");
    producer.flush();
  }

  @Test
  void closeAsyncStopsTheThreads() throws InterruptedException {
    List<Thread> threads = listClientThreads();

    client.closeAsync().join();

    assertThreadsEnd(threads);
  }

  @Test
  void closeOnAnInterruptedThreadStopsTheThreads() throws InterruptedException {
    List<Thread> threads = listClientThreads();

    Thread.currentThread().interrupt();
    try {
      client.close();
    } catch (RangelogException e) {
      assertThat(e.getCode()).isEqualTo(ErrorCode.INTERRUPTED);
    }

    assertThat(Thread.interrupted()).isTrue();
    assertThreadsEnd(threads);
  }

  private static List<Thread> listClientThreads() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith("rangelog-client-io"))
        .toList();
  }

  private static void assertThreadsEnd(List<Thread> threads) throws InterruptedException {
    assertThat(threads).isNotEmpty();
    for (Thread thread : threads) {
      thread.join(10_000);
      assertThat(thread.isAlive()).as("%s is alive", thread).isFalse();
    }
  }

  @Test
  void nullKeyOrValueIsRefusedByName() {
    Producer producer = client.createProducer(TOPIC);

    assertThatThrownBy(() -> producer.send(null, toBytes("value")).join())
        .hasMessageStartingWith("key must not be null");
    assertThatThrownBy(() -> producer.send(toBytes("key"), null).join())
        .hasMessageStartingWith("value must not be null");
  }

  @Test
  void exceptionInReadinessCallbackFailsCallsInsteadOfHangingThem() {
    Consumer failing =
        client.createConsumer(
            TOPIC, StartPosition.latest(), new ConsumerOptions(true, 4000, false));
    Consumer other = client.createConsumer(TOPIC, StartPosition.latest());
    failing.notifyWhenReady(
        () -> {
          throw new IllegalStateException("planted failure");
        });
    assertThatThrownBy(() -> other.poll(Duration.ofDays(1)))
        .hasMessageContaining("INTERNAL")
        .hasMessageContaining("planted failure");
  }
}
