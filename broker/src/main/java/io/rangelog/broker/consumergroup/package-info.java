/**
 * Consumer groups: their replicated state, and its coordinator. They share the Raft log of a
 * metadata shard with its topics, and nothing else.
 *
 * <ul>
 *   <li>A key has at most one owner. It is granted only after its owner has released it or has been
 *       removed, and at the position that the group has committed.
 *   <li>Only a key's owner can raise its position, and only a reset can lower it.
 *   <li>Generations and worker IDs come from one counter per shard, so they never repeat, even
 *       after a group is deleted.
 *   <li>A worker is removed no sooner than one session timeout after any heartbeat that a
 *       coordinator has answered.
 * </ul>
 */
package io.rangelog.broker.consumergroup;
