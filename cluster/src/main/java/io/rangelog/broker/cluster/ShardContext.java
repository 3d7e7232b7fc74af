package io.rangelog.broker.cluster;

import com.google.protobuf.ByteString;
import io.rangelog.broker.proto.StreamCommands;
import io.rangelog.broker.proto.StreamReports;
import io.rangelog.protocol.version.FeatureVersion;
import io.rangelog.runtime.EventLoop;
import java.util.List;
import java.util.function.Consumer;

/**
 * What the coordinator of one shard may do, during one term of Raft leadership. Used on the control
 * loop. No callback runs inline, or after {@link ShardCoordinator#stop}.
 */
public interface ShardContext<R> {
  EventLoop getLoop();

  /**
   * Returns a number that is higher in each later term of the shard, or 0 if terms are not counted.
   */
  default long getElectionCount() {
    return 0;
  }

  /**
   * Returns the version whose changes may be proposed. It never falls within a term, and is at
   * least that of the shard's state.
   */
  FeatureVersion getFeatureVersion();

  /** Returns all registered brokers in ID order. A formed cluster includes all its founders. */
  List<BrokerInfo> getBrokers();

  /**
   * Replicates {@code command}. Commands apply in call order, and {@code onApplied} receives the
   * state machine's result. If leadership ends first, the command may or may not apply.
   */
  void propose(byte[] command, Consumer<R> onApplied);

  /** Runs {@code callback} once the state includes every command committed before this call. */
  void confirmLeadership(Runnable callback);

  /** Sends to a broker's data plane, this broker's included. Delivery is best effort. */
  void sendCommands(int brokerId, StreamCommands commands);

  /** Sends to the coordinator of {@code shard}, this one included. Delivery is best effort. */
  void sendReports(int shard, StreamReports reports);

  /** Returns the count of the cluster's topic shards. */
  default int getShardCount() {
    return 1;
  }

  /**
   * Returns the ID of the cluster's latest restore from data directories that this broker knows, or
   * 0.
   */
  default long getRestoreId() {
    return 0;
  }

  /**
   * Requests that all brokers learn of restored producers that had no token, and returns whether
   * that is committed. The request may be lost, so the caller repeats it.
   */
  default boolean recordAnonymousProducers() {
    return true;
  }

  /** Returns the consumer groups that share the shard's log, without their workers. */
  default ByteString exportGroups() {
    return ByteString.EMPTY;
  }

  /** Adds the groups of another cluster's {@link #exportGroups}, except those that exist. */
  default void importGroups(ByteString groups, Runnable onApplied) {
    throw new UnsupportedOperationException("this shard holds no groups");
  }
}
