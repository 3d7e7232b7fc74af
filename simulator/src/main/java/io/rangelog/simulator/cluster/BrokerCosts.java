package io.rangelog.simulator.cluster;

import io.rangelog.broker.cluster.proto.PeerFrame;
import io.rangelog.broker.proto.LeaderStatus;
import io.rangelog.broker.proto.StreamCommand;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.ChannelBatch;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.WireReader;
import io.rangelog.simulated.CpuModel;
import io.rangelog.simulated.Frame;

/** The CPU time of a broker's work. journal/simulated-cpu.md derives the costs from profiles. */
public final class BrokerCosts {
  /** A socket write on loopback. */
  public static final long LOOPBACK_WRITE_NANOS = 11_000;

  /** A socket write on a virtual machine whose network is a tunnel in user space. */
  public static final long TUNNEL_WRITE_NANOS = 100_000;

  private static final long PASS_NANOS = 4_000;
  private static final long READ_NANOS = 4_000;
  private static final double NANOS_PER_BYTE = 0.25;
  private static final long FRAME_NANOS = 1_000;
  private static final long BLOCK_NANOS = 11_000;
  private static final long LED_RECORD_NANOS = 800;
  private static final long FOLLOWED_RECORD_NANOS = 100;
  private static final long RANGE_NANOS = 5_000;

  // With 2,000 clients and 500,000 named IDs, each record is a request of its own, and each replica
  // updates a large producer table (journal/placement-planner.md).
  private static final long FLEET_LED_RECORD_NANOS = 6_500;
  private static final long FLEET_FOLLOWED_RECORD_NANOS = 2_250;
  private static final long FLEET_TRANSFER_FRAME_NANOS = 20_000_000;

  private final long ledRecordNanos;
  private final long followedRecordNanos;
  private final long transferFrameNanos;

  private BrokerCosts(long ledRecordNanos, long followedRecordNanos, long transferFrameNanos) {
    this.ledRecordNanos = ledRecordNanos;
    this.followedRecordNanos = followedRecordNanos;
    this.transferFrameNanos = transferFrameNanos;
  }

  /**
   * Returns the model of one broker.
   *
   * @param recordWeight how many real records one simulated record stands for
   */
  public static CpuModel createModel(int coreCount, long writeNanos, int recordWeight) {
    return new BrokerCosts(
            LED_RECORD_NANOS * recordWeight, FOLLOWED_RECORD_NANOS * recordWeight, FRAME_NANOS)
        .createCpuModel(coreCount, writeNanos);
  }

  /** Like {@link #createModel}, with the costs of many clients and of copying producer state. */
  public static CpuModel createFleetModel(int coreCount, long writeNanos, int recordWeight) {
    return new BrokerCosts(
            FLEET_LED_RECORD_NANOS * recordWeight,
            FLEET_FOLLOWED_RECORD_NANOS * recordWeight,
            FLEET_TRANSFER_FRAME_NANOS)
        .createCpuModel(coreCount, writeNanos);
  }

  private CpuModel createCpuModel(int coreCount, long writeNanos) {
    return new CpuModel(
        coreCount,
        PASS_NANOS,
        writeNanos,
        READ_NANOS,
        NANOS_PER_BYTE,
        frame ->
            switch (frame.connection().hello().getKind()) {
              case CLIENT_FORWARDING -> FRAME_NANOS;
              case PEER_TRANSFER -> transferFrameNanos;
              default -> computeFrameNanos(frame.type(), frame.payload());
            },
        this::computeSendNanos);
  }

  /** A record may wait for admission, so it is charged with its block, half for each follower. */
  private long computeSendNanos(Frame frame) {
    return frame.type() == FrameType.STREAM_APPEND
        ? ledRecordNanos / 2 * countRecords(frame.payload())
        : 0;
  }

  private static int countRecords(byte[] block) {
    return Block.read(new WireReader(block)).getRecordCount();
  }

  private long computeFrameNanos(FrameType type, byte[] payload) {
    return FRAME_NANOS
        + switch (type) {
          case CHANNEL_BATCH -> computeBatchNanos(new ChannelBatch(payload));
          case STREAM_APPEND -> BLOCK_NANOS + followedRecordNanos * countRecords(payload);
          case PEER_CONTROL ->
              RANGE_NANOS * countRanges(Messages.parse(PeerFrame.parser(), payload));
          default -> 0;
        };
  }

  private static long computeBatchNanos(ChannelBatch batch) {
    long sumNanos = 0;
    while (batch.readFrame()) {
      sumNanos += FRAME_NANOS;
    }
    return sumNanos;
  }

  private static int countRanges(PeerFrame frame) {
    int rangeCount = 0;
    for (StreamCommand command : frame.getStreamCommands().getCommandsList()) {
      rangeCount += command.getAssign().getOperationsCount();
    }
    for (LeaderStatus status : frame.getLeaderMessage().getReports().getLeaderStatusesList()) {
      rangeCount += status.getCompletionsCount() + status.getLoad().getRangeFirstsCount();
    }
    return rangeCount;
  }
}
