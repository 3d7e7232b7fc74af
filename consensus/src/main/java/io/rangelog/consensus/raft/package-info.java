/**
 * Raft with pre-vote, check-quorum, learners, single-server membership changes, leadership
 * transfer, read index and snapshots. {@link io.rangelog.consensus.raft.RaftNode} is the entry
 * point.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>A vote request, a granted vote and an acknowledged index leave only after the term, vote
 *       and entries that they depend on are durable. A leader counts its own log only when durable.
 *   <li>A membership is in force from the moment it is in the log. Every majority is a strict
 *       majority of its voters; a leader or candidate outside them does not count itself.
 *   <li>A leader changes the membership by one voter at a time, and only after the previous change
 *       and an entry of its own term have committed.
 *   <li>A member never forgets. A store that may have lost writes belongs to a new member, which
 *       stands in for its predecessor only in a unanimous {@link
 *       io.rangelog.consensus.raft.Ballot}.
 *   <li>Safety never depends on time.
 * </ul>
 */
package io.rangelog.consensus.raft;
