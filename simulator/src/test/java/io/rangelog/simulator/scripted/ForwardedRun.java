package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.ForwardingMode;
import io.rangelog.protocol.ChannelBatch;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.proto.ChannelOpen;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.runtime.HostAndPort;
import io.rangelog.simulated.Frame;
import io.rangelog.simulated.FrameInterceptor;
import io.rangelog.simulated.FrameObserver;
import io.rangelog.simulated.SimulatedNetwork;
import io.rangelog.simulator.observation.Hosts;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Nine leaders in three racks, and a producer that reaches each through an ingress group. */
final class ForwardedRun implements FrameObserver {
  static final int BROKER_COUNT = 9;
  static final Duration SEND_INTERVAL = Duration.ofMillis(2);

  private static final int RACK_COUNT = 3;
  private static final byte UNUSED_CHANNEL_ID = 126;

  final ScriptedRun run;
  final TestProducer producer;

  /** The key at index i starts on broker i. */
  final List<String> keys;

  private final Map<List<Long>, Integer> leaderIdsByChannel = new HashMap<>();
  private final Map<Integer, Integer> firstHopIdsByLeaderId = new HashMap<>();
  private final Set<List<Long>> discardedChannels = new HashSet<>();
  private final Set<Integer> directLeaderIds = new HashSet<>();

  ForwardedRun(long seed) {
    this(new RunBuilder(seed));
  }

  ForwardedRun(RunBuilder builder) {
    this(builder, ForwardingMode.LINK_PER_RACK);
  }

  ForwardedRun(RunBuilder builder, ForwardingMode mode) {
    run = builder.setBrokerCount(BROKER_COUNT).start();
    keys = createKeyPerBroker(run, BROKER_COUNT);
    producer =
        run.startProducer(run.createClient(config -> config.setForwardingMode(mode)), "producer");
    run.getNetwork().addObserver(this);
    producer.startTraffic(keys, SEND_INTERVAL);
    run.runFor(Duration.ofSeconds(2));
    assertThat(firstHopIdsByLeaderId).hasSize(BROKER_COUNT);
    assertThat(directLeaderIds).isEmpty();
  }

  /** Splits the topic, and returns keys of which broker i leads the one at index i. */
  static List<String> createKeyPerBroker(ScriptedRun run, int brokerCount) {
    for (int rangeCount = 1; rangeCount < brokerCount; rangeCount++) {
      run.forceOperation(ForceOperations.Kind.SPLIT);
    }
    List<String> keys =
        run
            .await(run.getAdmin().describeTopicAsync(run.getTopic().name(), true))
            .getRangesList()
            .stream()
            .map(range -> findKey(HashInterval.fromProto(range.getInterval())))
            .toList();
    for (int index = 0; index < brokerCount; index++) {
      run.handOff(keys.get(index), listReplicaIds(index, brokerCount));
    }
    return keys;
  }

  String getClientHost() {
    return producer.getHost().getHost();
  }

  /** Returns the broker to which the producer sent its latest request for {@code leaderId}. */
  int getFirstHopId(int leaderId) {
    return firstHopIdsByLeaderId.get(leaderId);
  }

  boolean isDirect(int leaderId) {
    return directLeaderIds.contains(leaderId);
  }

  /** Gives the channel's further frames an ID that the forwarder does not know, and so ignores. */
  void discardFramesOfCurrentChannel(int leaderId) {
    leaderIdsByChannel.forEach(
        (channel, id) -> {
          if (id == leaderId) {
            discardedChannels.add(channel);
          }
        });
  }

  /** Runs with the matching batches delayed. The last two arguments receive the elapsed time. */
  void delayBatches(
      Predicate<Frame> filter,
      UnaryOperator<Duration> getDelay,
      Predicate<Duration> shouldContinue) {
    long startNanos = run.getNowNanos();
    Supplier<Duration> elapsed = () -> Duration.ofNanos(run.getNowNanos() - startNanos);
    IdentityHashMap<byte[], Long> dueNanosByPayload = new IdentityHashMap<>();
    SimulatedNetwork network = run.getNetwork();
    network.addObserver(
        new FrameObserver() {
          @Override
          public void onSend(Frame frame) {
            if (frame.type() == FrameType.CHANNEL_BATCH && filter.test(frame)) {
              dueNanosByPayload.put(
                  frame.payload(), run.getNowNanos() + getDelay.apply(elapsed.get()).toNanos());
            }
          }
        });
    network.setInterceptor(
        frame ->
            dueNanosByPayload.getOrDefault(frame.payload(), 0L) > run.getNowNanos()
                ? FrameInterceptor.Action.HOLD
                : FrameInterceptor.Action.DELIVER);
    while (shouldContinue.test(elapsed.get())) {
      run.runFor(Duration.ofMillis(5));
      network.releaseHeldFrames();
    }
    network.setInterceptor(null);
    network.releaseHeldFrames();
  }

  static int getNextRackMemberId(int brokerId) {
    return (brokerId + RACK_COUNT) % BROKER_COUNT;
  }

  /** Returns a forwarder that no longer leads, so that its failure needs no recovery. */
  int selectForwarderWithoutKeys() {
    int forwarderId = getFirstHopId((run.getCoordinatorId() + 1) % BROKER_COUNT);
    run.handOff(
        keys.get(forwarderId), listReplicaIds(getNextRackMemberId(forwarderId), BROKER_COUNT));
    run.runFor(Duration.ofMillis(500));
    return forwarderId;
  }

  /** Checks that each record is stored once and in order, and was acknowledged in time. */
  void finishWithinDelay(Duration maxDelay) {
    assertThat(run.finish()).containsExactlyInAnyOrderElementsOf(producer.getRecords());
    assertThat(producer.getMaxAcknowledgementDelay()).isLessThanOrEqualTo(maxDelay);
  }

  @Override
  public void onSend(Frame frame) {
    if (!frame.getSourceHost().equals(getClientHost())) {
      return;
    }
    int brokerId = Hosts.parseBrokerId(frame.getDestinationHost());
    if (frame.type() == FrameType.PRODUCE) {
      firstHopIdsByLeaderId.put(brokerId, brokerId);
      directLeaderIds.add(brokerId);
    } else if (frame.type() == FrameType.CHANNEL_BATCH) {
      ChannelBatch batch = new ChannelBatch(frame.payload());
      int frameOffset = ChannelBatch.HEADER_BYTES;
      while (batch.readFrame()) {
        List<Long> channel = List.of(frame.connection().id(), batch.getChannelId());
        if (discardedChannels.contains(channel)) {
          frame.payload()[frameOffset] = UNUSED_CHANNEL_ID;
        }
        frameOffset = batch.getOffset() + batch.getLength();
        if (batch.getType() == FrameType.CHANNEL_OPEN) {
          String address = batch.parsePayload(ChannelOpen.parser()).getLeaderAddress();
          leaderIdsByChannel.put(channel, Hosts.parseBrokerId(HostAndPort.parse(address).host()));
        } else if (batch.getType() == FrameType.PRODUCE) {
          firstHopIdsByLeaderId.put(leaderIdsByChannel.get(channel), brokerId);
          directLeaderIds.remove(leaderIdsByChannel.get(channel));
        }
      }
    }
  }

  private static List<Integer> listReplicaIds(int leaderId, int brokerCount) {
    return IntStream.range(leaderId, leaderId + RACK_COUNT)
        .mapToObj(id -> id % brokerCount)
        .toList();
  }

  private static String findKey(HashInterval interval) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> "key-" + index)
        .filter(key -> interval.contains(Keys.hashKey(key)))
        .findFirst()
        .orElseThrow();
  }
}
