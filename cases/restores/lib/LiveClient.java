import static java.nio.charset.StandardCharsets.UTF_8;

import io.rangelog.client.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;

/**
 * Long-lived producers and consumers that log one tab-separated event per line. Arguments:
 * BOOTSTRAP NAME ROLES TOPICS INTERVAL_MILLIS. ROLES contains "produce" or "consume". The producers
 * stop at the end of stdin.
 */
public class LiveClient {
  static volatile boolean isStopped;

  static synchronized void logEvent(String kind, String topic, Object... fields) {
    StringBuilder line = new StringBuilder(kind + "\t" + topic + "\t" + System.currentTimeMillis());
    for (Object field : fields) {
      line.append('\t').append(field.toString().replace('\n', ' '));
    }
    System.out.println(line);
  }

  static void logResult(String topic, String value, CompletableFuture<SendResult> future) {
    long startMillis = System.currentTimeMillis();
    future.whenComplete(
        (result, error) -> {
          if (error == null) {
            logEvent("ack", topic, value, System.currentTimeMillis() - startMillis, result);
          } else {
            logEvent("send-error", topic, value, error);
          }
        });
  }

  static void runProducers(
      String topic, String name, Producer automatic, SequencedProducer named, long intervalMillis) {
    try {
      for (long sequence = 0; !isStopped && sequence < 200_000; sequence++) {
        byte[] key = ("key-" + sequence % 64).getBytes(UTF_8);
        String automaticValue = topic + "/" + name + "-automatic/" + sequence;
        String namedValue = topic + "/" + name + "-named/" + sequence;
        logResult(topic, automaticValue, automatic.send(key, automaticValue.getBytes(UTF_8)));
        logResult(topic, namedValue, named.send(sequence, key, namedValue.getBytes(UTF_8)));
        Thread.sleep(intervalMillis);
      }
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
    automatic.close();
    named.close();
  }

  /** Continues after DATA_LOST, which every consumer gets after a restore. */
  static void runConsumer(RangelogClient client, String topic, Consumer firstConsumer) {
    Consumer consumer = firstConsumer;
    try {
      while (true) {
        try {
          for (ConsumerRecord record : consumer.poll(Duration.ofSeconds(1))) {
            logEvent("record", topic, new String(record.getValue(), UTF_8));
          }
        } catch (DataLostException e) {
          consumer.close();
          consumer = client.createConsumer(topic, StartPosition.after(e.getResumeCursor()));
        }
      }
    } catch (RuntimeException e) {
      logEvent("consume-error", topic, e);
    }
  }

  public static void main(String[] arguments) throws Exception {
    RangelogClient client = RangelogClient.connect(arguments[0]);
    String name = arguments[1];
    String roles = arguments[2];
    long intervalMillis = Long.parseLong(arguments[4]);
    List<Thread> producerThreads = new ArrayList<>();
    for (String topic : arguments[3].split(",")) {
      if (roles.contains("consume")) {
        Consumer consumer = client.createConsumer(topic, StartPosition.earliest());
        Thread.ofPlatform().start(() -> runConsumer(client, topic, consumer));
      }
      if (roles.contains("produce")) {
        Producer automatic = client.createProducer(topic);
        SequencedProducer named = client.createProducer(topic, name + "-named");
        producerThreads.add(
            Thread.ofPlatform()
                .start(() -> runProducers(topic, name, automatic, named, intervalMillis)));
      }
    }
    logEvent("ready", "");
    System.in.readAllBytes();
    isStopped = true;
    for (Thread thread : producerThreads) {
      thread.join();
    }
    logEvent("flushed", "");
  }
}
