/**
 * Writes a shard's restore points, and fills an unused shard from one. A topic's producer state
 * concerns no other topic, so the shards need no common cut.
 *
 * <ul>
 *   <li>A cut includes every block that was committed when its round started, and no uncommitted
 *       one. For each key, it is a prefix of the history.
 *   <li>A point uses only producer snapshots from earlier rounds, so they list no record above its
 *       cut. The blocks between them and the cut supply the other sequences.
 *   <li>Objects belong to a <i>series</i>, whose start and retirement are committed. No object is
 *       deleted until a point has been written a whole pin after its retirement or expiry.
 * </ul>
 */
package io.rangelog.broker.coordinator.backup;
