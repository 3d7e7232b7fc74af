package io.rangelog.consensus.raft;

import io.rangelog.consensus.proto.RaftMembership;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** The members of a group, in sorted order. Learners receive the log but count in no majority. */
public record Membership(List<MemberId> voters, List<MemberId> learners) {
  /** The membership of a member that has not received any entry yet. */
  public static final Membership EMPTY = new Membership(List.of(), List.of());

  public Membership {
    voters = voters.stream().distinct().sorted().toList();
    learners = learners.stream().distinct().sorted().toList();
  }

  public boolean isVoter(MemberId member) {
    return voters.contains(member);
  }

  public boolean contains(MemberId member) {
    return voters.contains(member) || learners.contains(member);
  }

  /** Returns the member of any disk generation on the disk of {@code member}. */
  public Optional<MemberId> findMemberOnDisk(MemberId member) {
    return getMembers().stream().filter(member::hasSameDisk).findFirst();
  }

  /** Returns the voters, then the learners. */
  public List<MemberId> getMembers() {
    return Stream.concat(voters.stream(), learners.stream()).toList();
  }

  /** Returns whether {@code condition} holds for a majority of the voters. */
  public boolean hasMajority(Predicate<MemberId> condition) {
    int count = 0;
    for (MemberId voter : voters) {
      count += condition.test(voter) ? 1 : 0;
    }
    return count >= getMajoritySize();
  }

  /** Returns the highest value that a majority of the voters has reached. */
  long getMajorityValue(ToLongFunction<MemberId> valueOf) {
    long[] ascending = voters.stream().mapToLong(valueOf).sorted().toArray();
    return ascending[ascending.length - getMajoritySize()];
  }

  private int getMajoritySize() {
    return voters.size() / 2 + 1;
  }

  Membership withLearner(MemberId member) {
    return new Membership(voters, add(learners, member));
  }

  Membership withVoter(MemberId member) {
    return new Membership(add(voters, member), remove(learners, member));
  }

  Membership withoutMember(MemberId member) {
    return new Membership(remove(voters, member), remove(learners, member));
  }

  static Membership fromProto(RaftMembership proto) {
    return new Membership(
        proto.getVotersList().stream().map(MemberId::fromProto).toList(),
        proto.getLearnersList().stream().map(MemberId::fromProto).toList());
  }

  RaftMembership toProto() {
    return RaftMembership.newBuilder()
        .addAllVoters(voters.stream().map(MemberId::toProto).toList())
        .addAllLearners(learners.stream().map(MemberId::toProto).toList())
        .build();
  }

  private static List<MemberId> add(List<MemberId> members, MemberId member) {
    return Stream.concat(members.stream(), Stream.of(member)).toList();
  }

  private static List<MemberId> remove(List<MemberId> members, MemberId member) {
    return members.stream().filter(other -> !other.equals(member)).toList();
  }
}
