package io.rangelog.consensus.swim;

import com.google.protobuf.ByteString;
import io.rangelog.consensus.proto.MemberUpdate;
import java.util.ArrayList;
import java.util.List;

/** What is known about one member, this one included. Updates merge in any order. */
final class MemberRecord {
  /** The first suspector and two confirmations bring the suspicion timeout to its minimum. */
  static final int MAX_SUSPECTORS = 3;

  final int brokerId;

  /** 0 until the member has been heard from. */
  long generation;

  long version;
  long urgentVersion;
  ByteString payload = ByteString.EMPTY;
  List<Integer> suspectorIds = List.of();
  long suspicionStartNanos;
  boolean dead;
  long recentlyDeadUntilNanos = Long.MIN_VALUE;

  MemberRecord(int brokerId) {
    this.brokerId = brokerId;
  }

  MemberState getState() {
    if (dead) {
      return MemberState.DEAD;
    }
    if (generation == 0) {
      return MemberState.UNKNOWN;
    }
    return isSuspected() ? MemberState.SUSPECT : MemberState.ALIVE;
  }

  boolean isSuspected() {
    return !suspectorIds.isEmpty();
  }

  /** Returns whether the suspector was new and there was room for it. */
  boolean addSuspector(int suspectorId, long nowNanos) {
    if (suspectorIds.size() >= MAX_SUSPECTORS || suspectorIds.contains(suspectorId)) {
      return false;
    }
    if (!isSuspected()) {
      suspicionStartNanos = nowNanos;
      suspectorIds = new ArrayList<>(MAX_SUSPECTORS);
    }
    return suspectorIds.add(suspectorId);
  }

  boolean hasOlderPayloadThan(long otherGeneration, long otherVersion) {
    return generation != otherGeneration ? generation < otherGeneration : version < otherVersion;
  }

  boolean hasNewerPayloadThan(long otherGeneration, long otherVersion) {
    return generation != otherGeneration ? generation > otherGeneration : version > otherVersion;
  }

  MemberUpdate toUpdate(boolean withPayload) {
    MemberUpdate.Builder update =
        MemberUpdate.newBuilder()
            .setBrokerId(brokerId)
            .setGeneration(generation)
            .addAllSuspectorIds(suspectorIds)
            .setDead(dead);
    if (withPayload) {
      update.setVersion(version).setUrgentVersion(urgentVersion).setPayload(payload);
    }
    return update.build();
  }

  SwimMember toMember() {
    return new SwimMember(brokerId, getState(), payload);
  }
}
