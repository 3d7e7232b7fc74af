/**
 * The write-ahead log: opaque records, committed in numbered groups to recycled segment files.
 *
 * <ul>
 *   <li>A group is recovered whole or not at all, and only after all groups before it.
 *   <li>A group includes the other files that its listener wrote for it: they are synced together,
 *       and recovery verifies both.
 *   <li>A sector that holds part of a durable group is not written again until a checkpoint has
 *       released its segment.
 *   <li>Each frame names the last group that was durable when it was written. That tells damage
 *       from a torn write.
 *   <li>Each process writes with a higher epoch than any on disk, so the remains of a torn tail
 *       never continue a newer log.
 * </ul>
 */
package io.rangelog.storage.wal;
