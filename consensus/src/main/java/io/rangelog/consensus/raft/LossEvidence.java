package io.rangelog.consensus.raft;

import io.rangelog.consensus.proto.VoteResponse;
import io.rangelog.consensus.proto.Watermarks;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** What the responses to a {@link Ballot} reveal about committed entries that no log holds. */
final class LossEvidence {
  private record LogPosition(long term, long index) implements Comparable<LogPosition> {
    static final LogPosition START = new LogPosition(0, 0);
    private static final Comparator<LogPosition> ORDER =
        Comparator.comparingLong(LogPosition::term).thenComparingLong(LogPosition::index);

    @Override
    public int compareTo(LogPosition other) {
      return ORDER.compare(this, other);
    }
  }

  private final Map<MemberId, VoteResponse> responsesByMember = new TreeMap<>();
  private LogPosition committedPosition = LogPosition.START;

  void addResponse(MemberId responder, VoteResponse response) {
    responsesByMember.put(responder, response.toBuilder().clearSalvagedRecords().build());
    committedPosition = Collections.max(List.of(committedPosition, getCommittedPosition(response)));
  }

  Set<MemberId> getResponders() {
    return responsesByMember.keySet();
  }

  /** Returns the highest term in which some responder knows that an entry was committed. */
  long getCommittedTerm() {
    return committedPosition.term();
  }

  /**
   * Returns whether a responder knows of a committed entry beyond the logs of all responders. A
   * candidate whose log is not the latest cannot tell, because it may not know whom to ask.
   */
  boolean isCommittedEntryMissing(MemberId candidate) {
    LogPosition end = getLogEnd(Objects.requireNonNull(responsesByMember.get(candidate)));
    return end.compareTo(committedPosition) < 0
        && responsesByMember.values().stream()
            .allMatch(response -> getLogEnd(response).compareTo(end) <= 0);
  }

  /**
   * Returns whether every responder was restored, or moved to another machine, since it last knew a
   * leader, or may equal its backup. That excuses no loss. It only proves that none of them serves
   * the group's streams.
   */
  boolean areAllRespondersRestored() {
    return responsesByMember.values().stream()
        .allMatch(response -> !response.getExcludedFromRestore() || mayEqualBackup(response));
  }

  /**
   * A broker that has been stopped since the backup detects no restore. It contradicts one only if
   * it knows of a committed entry beyond the logs of the restored responders.
   */
  private boolean mayEqualBackup(VoteResponse response) {
    return response.getIdleSinceStop()
        && responsesByMember.values().stream()
            .filter(LossEvidence::isRestored)
            .anyMatch(other -> getLogEnd(other).compareTo(getCommittedPosition(response)) >= 0);
  }

  /** Returns the responders that have lost writes, and have known no leader since. */
  Stream<MemberId> listRestoredResponders() {
    return responsesByMember.entrySet().stream()
        .filter(entry -> isRestored(entry.getValue()))
        .map(Map.Entry::getKey);
  }

  private static boolean isRestored(VoteResponse response) {
    return response.getPossiblyRestored() && !response.getExcludedFromRestore();
  }

  /** Returns whether the responders are restored, and not merely new disks. */
  boolean isClusterRolledBack() {
    return areAllRespondersRestored()
        && responsesByMember.values().stream().anyMatch(VoteResponse::getPossiblyRestored);
  }

  /** Returns the highest values that any responder's machine remembers. */
  Watermarks computeWatermarks() {
    Watermarks.Builder highest = Watermarks.newBuilder();
    for (VoteResponse response : responsesByMember.values()) {
      Watermarks watermarks = response.getWatermarks();
      highest.setPosition(Math.max(highest.getPosition(), watermarks.getPosition()));
      highest.setGeneration(Math.max(highest.getGeneration(), watermarks.getGeneration()));
      highest.setCoversAllBrokers(
          highest.getCoversAllBrokers() || watermarks.getCoversAllBrokers());
    }
    return highest.build();
  }

  /**
   * Returns whether the voter's successor has reported a loss of the voter's writes. A new machine
   * cannot tell a backup from a moved disk, so there the lack of a committed entry counts as one.
   */
  boolean isRolledBack(MemberId voter) {
    return hasSuccessorResponse(
        voter,
        response ->
            response.getRolledBack()
                || (response.getPossiblyRestored()
                    && getLogEnd(response).compareTo(committedPosition) < 0));
  }

  /**
   * Returns whether missing and rolled-back voters are a majority, which may have held the only
   * copies of an entry.
   */
  boolean hasLostQuorum(Membership membership, Predicate<MemberId> isMissing) {
    return membership.hasMajority(isMissing.or(this::isRolledBack));
  }

  private static LogPosition getLogEnd(VoteResponse response) {
    return new LogPosition(response.getLastTerm(), response.getLastIndex());
  }

  private boolean hasSuccessorResponse(MemberId voter, Predicate<VoteResponse> condition) {
    return responsesByMember.entrySet().stream()
        .anyMatch(
            entry ->
                entry.getKey().hasSameDisk(voter)
                    && !entry.getKey().equals(voter)
                    && condition.test(entry.getValue()));
  }

  private static LogPosition getCommittedPosition(VoteResponse response) {
    return Collections.max(
        List.of(
            new LogPosition(response.getCommitTerm(), response.getCommitIndex()),
            new LogPosition(response.getAnnouncedTerm(), 0)));
  }
}
