package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.ChannelBatch;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.proto.ChannelOpen;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.runtime.HostAndPort;
import io.rangelog.simulated.Frame;
import io.rangelog.simulated.FrameObserver;
import io.rangelog.simulator.observation.Hosts;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
    run = new RunBuilder(seed).setBrokerCount(BROKER_COUNT).start();
    for (int rangeCount = 1; rangeCount < BROKER_COUNT; rangeCount++) {
      run.forceOperation(ForceOperations.Kind.SPLIT);
    }
    keys =
        run
            .await(run.getAdmin().describeTopicAsync(run.getTopic().name(), true))
            .getRangesList()
            .stream()
            .map(range -> findKey(HashInterval.fromProto(range.getInterval())))
            .toList();
    for (int index = 0; index < BROKER_COUNT; index++) {
      moveKey(index, index);
    }
    producer = run.startProducer("producer");
    run.getNetwork().addObserver(this);
    producer.startTraffic(keys, SEND_INTERVAL);
    run.runFor(Duration.ofSeconds(2));
    assertThat(firstHopIdsByLeaderId).hasSize(BROKER_COUNT);
    assertThat(directLeaderIds).isEmpty();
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

  static int getNextRackMemberId(int brokerId) {
    return (brokerId + RACK_COUNT) % BROKER_COUNT;
  }

  /** Returns a forwarder that no longer leads, so that its failure needs no recovery. */
  int selectForwarderWithoutKeys() {
    int forwarderId = getFirstHopId((run.getCoordinatorId() + 1) % BROKER_COUNT);
    moveKey(forwarderId, getNextRackMemberId(forwarderId));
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

  private void moveKey(int keyIndex, int leaderId) {
    List<Integer> replicaIds =
        IntStream.range(leaderId, leaderId + RACK_COUNT).mapToObj(id -> id % BROKER_COUNT).toList();
    run.handOff(keys.get(keyIndex), replicaIds);
  }

  private static String findKey(HashInterval interval) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> "key-" + index)
        .filter(key -> interval.contains(Keys.hashKey(key)))
        .findFirst()
        .orElseThrow();
  }
}
