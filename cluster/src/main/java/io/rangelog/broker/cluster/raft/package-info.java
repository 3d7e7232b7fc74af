/**
 * Hosts this broker's members of the Raft groups: the root group and the topic shards. A member's
 * state log is named after the broker's disk ID and is never deleted while that ID is in use, not
 * even after the member's removal, since a member that forgets its log can elect a stale leader.
 * The logs of any other disk ID are void.
 */
package io.rangelog.broker.cluster.raft;
