package io.rangelog.consensus.raft;

import static io.rangelog.consensus.raft.RaftChecker.check;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;

/** Hashes the applied commands, each of which starts with an ID that is also its result. */
final class HashingStateMachine implements RaftStateMachine<Long> {
  private static final int STATE_BYTES = 3 * Long.BYTES;

  private final MemberId member;
  private final RaftCluster cluster;
  long commandCount;
  long stateHash;

  HashingStateMachine(MemberId member, RaftCluster cluster) {
    this.member = member;
    this.cluster = cluster;
  }

  @Override
  public Long apply(byte[] command) {
    long commandId = ByteBuffer.wrap(command).getLong();
    stateHash = stateHash * 0x9e3779b97f4a7c15L + commandId;
    cluster.checker.onState(member, ++commandCount, stateHash);
    return commandId;
  }

  @Override
  public void onEntriesLost(long term) {
    check(false, "entries lost without an accepted data loss", member, term);
  }

  /** The padding differs between snapshots of one state, which exposes mixed chunks. */
  @Override
  public byte[] createSnapshot() {
    return encodeSnapshot(cluster.random.nextLong(), STATE_BYTES + cluster.snapshotPaddingBytes);
  }

  @Override
  public void loadSnapshot(byte[] snapshot) {
    ByteBuffer buffer = ByteBuffer.wrap(snapshot);
    commandCount = buffer.getLong();
    stateHash = buffer.getLong();
    byte[] expected = encodeSnapshot(buffer.getLong(), snapshot.length);
    check(Arrays.equals(snapshot, expected), "damaged snapshot", member);
    cluster.checker.onState(member, commandCount, stateHash);
  }

  private byte[] encodeSnapshot(long paddingSeed, int sizeBytes) {
    byte[] snapshot = new byte[sizeBytes];
    new SplittableRandom(paddingSeed).nextBytes(snapshot);
    ByteBuffer.wrap(snapshot).putLong(commandCount).putLong(stateHash).putLong(paddingSeed);
    return snapshot;
  }
}
