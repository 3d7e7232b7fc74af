package io.rangelog.simulator.upgrade;

import com.google.protobuf.ByteString;
import io.rangelog.broker.cluster.proto.ClusterState;
import io.rangelog.broker.cluster.proto.LocalMembership;
import io.rangelog.broker.proto.TransferRequest.FetchBlocks;
import io.rangelog.consensus.proto.StoredRecord;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.WireVersion;
import io.rangelog.protocol.proto.Health;
import io.rangelog.protocol.proto.Routes;
import io.rangelog.protocol.version.FeatureVersion;
import io.rangelog.simulated.Frame;
import io.rangelog.simulated.FrameObserver;
import io.rangelog.simulator.history.Property;
import io.rangelog.simulator.history.Violation;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * Checks that nothing which the previous release cannot read is stored before the finalization, or
 * is ever delivered to one of its processes. A protocol's hints are exempt, one by one.
 */
final class FormatChecker implements FrameObserver {
  /**
   * The fields that the previous release may discard without an effect on any answer, in the form
   * {@code TYPE.NUMBER}. Each needs a comment with that argument.
   */
  private static final Set<String> DISCARDABLE_FIELDS =
      Set.of(
          // The receiver takes a response of any size.
          "rangelog.TransferRequest.FetchBlocks." + FetchBlocks.MAX_BYTES_FIELD_NUMBER,
          // They are only displayed.
          "rangelog.Health.Shard." + Health.Shard.REPAIR_REMAINING_BYTES_FIELD_NUMBER,
          "rangelog.Health.Shard." + Health.Shard.REPAIR_BYTES_PER_SECOND_FIELD_NUMBER,
          // A hint for the layout of reads. Its default means that the run is in no replica set.
          "rangelog.Routes.Run." + Routes.Run.REPLICA_SET_ID_FIELD_NUMBER);

  private static final Set<Integer> RELEASED_FRAME_CODES =
      Set.of(
          1, 2, 3, 10, 11, 20, 21, 22, 23, 24, 25, 26, 27, 28, 30, 31, 32, 33, 34, 35, 36, 40, 50,
          51, 52, 53, 54, 60, 61);

  /** The frames that a broker receives. A client may discard the new fields of a response. */
  private static final Map<FrameType, String> TYPE_NAMES_BY_FRAME =
      Map.of(
          FrameType.CONTROL_REQUEST, "rangelog.ControlRequest",
          FrameType.BARRIER_REQUEST, "rangelog.BarrierRequest",
          FrameType.SUBSCRIBE, "rangelog.Subscribe",
          FrameType.PEER_CONTROL, "rangelog.cluster.PeerFrame",
          FrameType.STREAM_START, "rangelog.StreamStart",
          FrameType.STREAM_NOTICE, "rangelog.StreamNotice",
          FrameType.TRANSFER_REQUEST, "rangelog.TransferRequest",
          FrameType.TRANSFER_RESPONSE, "rangelog.TransferResponse");

  private static final ByteString GROUP_MAGIC = ByteString.fromHex("00475250");
  private static final int GROUP_VERSION_OFFSET = 4;
  private static final int GROUP_HEADER_BYTES = 9;
  private static final int MAX_GROUP_VERSION = 4;

  private final Predicate<String> isOldBrokerHost;
  private final BooleanSupplier isFinalized;

  FormatChecker(Predicate<String> isOldBrokerHost, BooleanSupplier isFinalized) {
    this.isOldBrokerHost = isOldBrokerHost;
    this.isFinalized = isFinalized;
  }

  @Override
  public void onDeliver(Frame frame) {
    String host = frame.getDestinationHost();
    boolean isReceiverOld =
        frame.fromClient()
            ? isOldBrokerHost.test(host)
            : frame.connection().hello().getMaxVersion() < WireVersion.CURRENT;
    if (!isReceiverOld) {
      return;
    }
    String subject = "a " + frame.type() + " frame to " + host;
    if (!RELEASED_FRAME_CODES.contains(frame.type().getCode())) {
      throw new Violation(Property.COMPATIBILITY, "%s has a new type", subject);
    }
    String typeName = TYPE_NAMES_BY_FRAME.get(frame.type());
    if (typeName != null) {
      checkMessage(subject, typeName, ByteString.copyFrom(frame.payload()));
    }
  }

  void checkStreamMetadata(byte[] metadata) {
    if (!isFinalized.getAsBoolean()) {
      checkMessage("a stream's metadata", "rangelog.StoredStream", ByteString.copyFrom(metadata));
    }
  }

  /** Checks the entries of one write of the state log {@code name}. */
  void checkLogEntries(String name, List<byte[]> entries) {
    Iterator<ByteString> iterator = entries.stream().map(ByteString::copyFrom).iterator();
    while (iterator.hasNext() && !isFinalized.getAsBoolean()) {
      ByteString entry = iterator.next();
      if (name.startsWith("producers-")) {
        checkMessage(name, "rangelog.ProducerStatePage", entry);
      } else if (name.startsWith("cluster-lost-disks")) {
        checkMessage(name, "rangelog.cluster.LossDeclarations", entry);
      } else if (name.contains("membership")) {
        if (Messages.parse(LocalMembership.parser(), entry.toByteArray())
                .getCluster()
                .getState()
                .getPreparedFeatureVersion()
            == 0) {
          checkMessage(name, "rangelog.cluster.LocalMembership", entry);
        }
      } else if (name.startsWith("raft-")) {
        checkMessage(name, "rangelog.raft.StoredRecord", entry);
        StoredRecord record = Messages.parse(StoredRecord.parser(), entry.toByteArray());
        record
            .getEntriesList()
            .forEach(logEntry -> checkRaftData(name, "Command", logEntry.getCommand()));
        if (record.hasSnapshot()) {
          checkRaftData(name, "Snapshot", iterator.next());
        }
      }
    }
  }

  /** {@code kind} is "Command" or "Snapshot". */
  private static void checkRaftData(String logName, String kind, ByteString data) {
    if (logName.startsWith("raft-root")) {
      if (Messages.parse(ClusterState.parser(), data.toByteArray()).getFeatureVersion()
          < FeatureVersion.NEWEST.getNumber()) {
        checkMessage(logName, "rangelog.cluster.ClusterState", data);
      }
      return;
    }
    int offset = 0;
    if (data.startsWith(GROUP_MAGIC)) {
      if (data.byteAt(GROUP_VERSION_OFFSET) > MAX_GROUP_VERSION) {
        throw new Violation(Property.COMPATIBILITY, "%s has a new group format", logName);
      }
      offset =
          GROUP_HEADER_BYTES
              + data.substring(GROUP_VERSION_OFFSET + 1).asReadOnlyByteBuffer().getInt();
      checkMessage(
          logName,
          "rangelog.consumergroup.Group" + kind,
          data.substring(GROUP_HEADER_BYTES, offset));
    }
    // ShardObserver puts its count of commands before the topics' snapshot.
    offset += kind.equals("Snapshot") ? Integer.BYTES : 0;
    checkMessage(logName, "rangelog.metadata." + kind, data.substring(offset));
  }

  private static void checkMessage(String subject, String typeName, ByteString bytes) {
    Set<String> parts = ReleasedSchema.listUnknownParts(typeName, bytes);
    parts.removeAll(DISCARDABLE_FIELDS);
    if (!parts.isEmpty()) {
      throw new Violation(
          Property.COMPATIBILITY, "%s has the new fields or values %s", subject, parts);
    }
  }
}
