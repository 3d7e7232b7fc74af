package io.rangelog.bench.group;

import io.rangelog.bench.group.GroupBenchMessages.Status;
import io.rangelog.bench.group.GroupBenchMessages.Update;
import io.rangelog.bench.measure.RangeMonitor.TimedSeal;
import io.rangelog.bench.measure.Timeline;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What generator 0 knows about all generator processes, itself included. Thread-safe. */
public final class Coordinator {
  private static final class Member {
    final Deque<Timeline.Sample> samples = new ArrayDeque<>();
    final List<String> contributions = new ArrayList<>();
    long violationCount;
    boolean hasJoined;
    boolean hasLeft;
  }

  private final List<Member> members;
  private final List<TimedSeal> seals = new ArrayList<>();
  private final List<String> failures = new ArrayList<>();
  private boolean isStopped;

  Coordinator(int memberCount) {
    members = Stream.generate(Member::new).limit(memberCount).toList();
    members.getFirst().hasJoined = true;
  }

  /** Passes a seal on to every process, so that only generator 0 reads metadata. */
  public synchronized void publishSeal(TimedSeal seal) {
    seals.add(seal);
  }

  /** Ends the load of every process. */
  public synchronized void stopLoad() {
    isStopped = true;
  }

  /** Returns whether every connected process has sent its samples up to {@code timeNanos}. */
  public synchronized boolean hasSamplesUntil(long timeNanos) {
    return members.stream()
        .allMatch(
            member ->
                member.hasLeft
                    || (!member.samples.isEmpty()
                        && member.samples.getLast().endNanos() >= timeNanos));
  }

  public synchronized List<Timeline.Sample> takeSamplesBefore(long timeNanos) {
    List<Timeline.Sample> samples = new ArrayList<>();
    for (Member member : members) {
      while (!member.samples.isEmpty() && member.samples.getFirst().endNanos() < timeNanos) {
        samples.add(member.samples.removeFirst());
      }
    }
    return samples;
  }

  public synchronized long getViolationCount() {
    return members.stream().mapToLong(member -> member.violationCount).sum();
  }

  /** Describes each process that disconnected before the end of the run. */
  public synchronized List<String> getFailures() {
    return List.copyOf(failures);
  }

  /** Returns false if {@code index} is out of range or has joined before. */
  synchronized boolean admitMember(int index) {
    if (index < 0 || index >= members.size() || members.get(index).hasJoined) {
      return false;
    }
    members.get(index).hasJoined = true;
    return true;
  }

  synchronized List<Integer> listMissingIndexes() {
    return IntStream.range(0, members.size())
        .filter(index -> !members.get(index).hasJoined)
        .boxed()
        .toList();
  }

  /** Ends the load, because the process's records can no longer be checked. */
  synchronized void removeMember(int index, Exception cause) {
    if (!members.get(index).hasLeft) {
      members.get(index).hasLeft = true;
      failures.add("generator " + index + " disconnected: " + cause);
      isStopped = true;
    }
  }

  synchronized Update exchangeStatus(int index, Status status) {
    Member member = members.get(index);
    member.samples.addAll(status.samples());
    member.violationCount = status.violationCount();
    if (status.contribution() != null) {
      member.contributions.add(status.contribution());
    }
    member.hasLeft = status.isLast();
    return new Update(
        List.copyOf(seals.subList(status.sealCount(), seals.size())),
        isStopped,
        findContributions(index, status.awaitedRound()));
  }

  private @Nullable List<String> findContributions(int ownIndex, int round) {
    if (round < 0) {
      return null;
    }
    List<String> contributions = new ArrayList<>();
    for (int index = 0; index < members.size(); index++) {
      Member member = members.get(index);
      boolean hasContributed = member.contributions.size() > round;
      if (!hasContributed && !member.hasLeft) {
        return null;
      }
      if (hasContributed && index != ownIndex) {
        contributions.add(member.contributions.get(round));
      }
    }
    return contributions;
  }
}
