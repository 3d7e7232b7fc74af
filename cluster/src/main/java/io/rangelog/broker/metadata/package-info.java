/**
 * The replicated state of one topic shard, and the changes that Raft applies to it. The state is a
 * function of the command sequence alone. Public methods only read, except {@link
 * io.rangelog.broker.metadata.ShardMetadata#apply}.
 *
 * <ul>
 *   <li>I1: a topic's sealed runs and the intervals that its open streams own tile the plane, apart
 *       from the runs that retention deleted.
 *   <li>I2: a floor is at or above every deleted record of its interval, and never falls.
 *   <li>I4: a sealed run never changes.
 *   <li>A range is part of at most one pending plan, and an unconfirmed Open counts as one.
 *   <li>An open stream owns an interval or has a pending operation.
 *   <li>Stream IDs and operation IDs are never reused.
 * </ul>
 */
package io.rangelog.broker.metadata;
