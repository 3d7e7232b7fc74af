/**
 * Consumer groups: their replicated state, and its coordinator. They share the Raft log of a
 * metadata shard with its topics, and nothing else.
 *
 * <ul>
 *   <li>A key has at most one owner. It is granted only after its owner has released it or has been
 *       removed, and at the position that the group has committed.
 *   <li>Only a key's owner can raise its position. Only a reset can lower it, or an owner that
 *       copies it from a checkpoint store.
 *   <li>Generations and worker IDs come from one counter per shard, so they do not repeat after a
 *       group is deleted. A restore turns the counter back, so a worker is identified by its random
 *       join key, and a generation counts only in the epoch that issued it.
 *   <li>A worker is removed no sooner than one session timeout after any heartbeat that a
 *       coordinator has answered.
 *   <li>A heartbeat commits its cursor and its outbox together, or neither. The keys of an ended
 *       session are granted only once its committed outputs are published or discarded.
 * </ul>
 */
package io.rangelog.broker.consumergroup;
