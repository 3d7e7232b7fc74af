package io.rangelog.consensus.raft;

/**
 * What a leader knows about another member.
 *
 * @param matchIndex the member's log durably matches the leader's through this index
 * @param silenceNanos the time since the member's latest response, or since this leader began to
 *     replicate to it, without the leader's own pauses
 */
public record FollowerStatus(MemberId member, boolean voter, long matchIndex, long silenceNanos) {}
