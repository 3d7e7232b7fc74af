package io.rangelog.simulator.scripted;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.simulated.Frame;
import io.rangelog.simulated.FrameObserver;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.observation.Hosts;
import io.rangelog.simulator.workload.ClientHost;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads of one key, and of a time window. */
class LookupTest {
  private static final ConsumerOptions TO_END = ConsumerOptions.createDefault().withStopAtEnd(true);

  /** Records the data connections of one client host. */
  private static final class DataTraffic implements FrameObserver {
    private final String clientHost;
    private final Set<String> brokerHosts = new TreeSet<>();
    private int deliveredRecordCount;

    DataTraffic(String clientHost) {
      this.clientHost = clientHost;
    }

    @Override
    public void onSend(Frame frame) {
      if (frame.connection().clientHost().equals(clientHost)
          && frame.connection().hello().getKind() != ConnectionKind.CLIENT_CONTROL) {
        brokerHosts.add(frame.connection().serverHost());
        deliveredRecordCount += Frames.countDeliveredRecords(frame);
      }
    }
  }

  @SeededTest
  void lookupContactsOnlyTheKeysAncestryAndTransfersOnlyItsRecords(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(9).start();
    run.forceOperation(ForceOperations.Kind.SPLIT);
    List<Integer> firstIds = run.getReplicaIds(Keys.UPPER);
    List<Integer> spareIds =
        IntStream.range(0, 9)
            .boxed()
            .filter(id -> !firstIds.contains(id))
            .sorted(Comparator.comparingInt(id -> id % 3))
            .toList();
    List<Integer> secondIds = List.of(spareIds.get(0), spareIds.get(2), spareIds.get(4));
    run.handOff(Keys.LOWER, List.of(spareIds.get(1), spareIds.get(3), spareIds.get(5)));
    TestProducer producer = run.startProducer("producer");
    producer.sendBacklog(10);
    run.handOff(Keys.UPPER, secondIds);
    producer.sendBacklog(10);
    run.forceOperation(ForceOperations.Kind.SPLIT);
    run.forceOperation(ForceOperations.Kind.SPLIT);
    producer.sendBacklog(10);

    ClientHost host = run.createClient(config -> config);
    DataTraffic traffic = new DataTraffic(host.getHost());
    run.getNetwork().addObserver(traffic);
    Consumer consumer =
        openConsumer(
            run, host, StartPosition.earliest(), TO_END.withKey(Keys.UPPER.getBytes(UTF_8)));

    List<SentRecord> expected =
        producer.getRecords().stream()
            .filter(record -> record.getKey().equals(Keys.UPPER))
            .toList();
    assertThat(readToEnd(run, consumer))
        .map(ConsumerRecord::getValue)
        .containsExactlyElementsOf(expected.stream().map(SentRecord::encodeValue).toList());
    assertThat(traffic.deliveredRecordCount).isEqualTo(30);
    assertThat(traffic.brokerHosts)
        .isNotEmpty()
        .isSubsetOf(
            Stream.concat(firstIds.stream(), secondIds.stream())
                .map(Hosts::formatBrokerHost)
                .toList());

    StartPosition afterLookup = StartPosition.after(consumer.getCursor());
    assertThatThrownBy(
            () -> openConsumer(run, host, afterLookup, TO_END.withKey(Keys.LOWER.getBytes(UTF_8))))
        .hasMessageContaining("outside the cursor's key slice");
  }

  @SeededTest
  void timeWindowsAndTheirCursorsPartitionTheTopicAcrossSeals(long seed) {
    ScriptedRun run = new RunBuilder(seed).start();
    TestProducer producer = run.startProducer("producer");
    producer.sendBacklog(5);
    run.forceOperation(ForceOperations.Kind.SPLIT);
    run.handOff(Keys.UPPER, run.selectReplicas(1));
    producer.sendBacklog(5);
    ClientHost host = run.createClient(config -> config);
    List<Instant> times = readTimes(run, openConsumer(run, host, StartPosition.earliest(), TO_END));
    assertThat(times).hasSize(40);

    ConsumerOptions forever = ConsumerOptions.createDefault();
    for (int index : List.of(7, 8, 20, 33)) {
      // Records on different streams may have equal append times.
      int endIndex = times.indexOf(times.get(index));
      Consumer window =
          openConsumer(
              run, host, StartPosition.at(times.get(7)), forever.withUntil(times.get(endIndex)));
      assertThat(readTimes(run, window)).isEqualTo(times.subList(7, endIndex));
      StartPosition afterWindow = StartPosition.after(window.getCursor());
      assertThat(
              readTimes(
                  run, openConsumer(run, host, afterWindow, forever.withUntil(times.getFirst()))))
          .isEmpty();
      assertThat(
              readTimes(run, openConsumer(run, host, afterWindow, forever.withUntil(Instant.MAX))))
          .isEqualTo(times.subList(endIndex, 40));
    }

    Consumer untilFuture =
        openConsumer(
            run,
            host,
            StartPosition.earliest(),
            forever.withUntil(times.getLast().plusSeconds(3600)));
    assertThat(readTimes(run, untilFuture)).isEqualTo(times);
    producer.sendBacklog(1);
    assertThat(
            readTimes(
                run, openConsumer(run, host, StartPosition.after(untilFuture.getCursor()), TO_END)))
        .hasSize(4);
    ConsumerOptions sameEnd = forever.withEnd(untilFuture.getEnd());
    assertThat(readTimes(run, openConsumer(run, host, StartPosition.earliest(), sameEnd)))
        .isEqualTo(times);
  }

  private static Consumer openConsumer(
      ScriptedRun run, ClientHost host, StartPosition start, ConsumerOptions options) {
    return run.await(
        host.getSession().client().createConsumerAsync(run.getTopic().name(), start, options));
  }

  private static List<Instant> readTimes(ScriptedRun run, Consumer consumer) {
    return readToEnd(run, consumer).stream().map(ConsumerRecord::getAppendTime).sorted().toList();
  }

  private static List<ConsumerRecord> readToEnd(ScriptedRun run, Consumer consumer) {
    List<ConsumerRecord> records = new ArrayList<>();
    run.pollUntil(
        "the consumer's end",
        () -> {
          consumer.pollNow().forEach(records::add);
          return consumer.isAtEnd();
        });
    return records;
  }
}
