/**
 * Moves a shard's closed streams to the archive.
 *
 * <ul>
 *   <li>An upload's name is committed before its first object is written.
 *   <li>Local copies are <i>released</i> only after the upload is committed as verified, and after
 *       a broker has checked its objects once more.
 *   <li>Objects are deleted only after their abandonment or expiry is committed.
 * </ul>
 */
package io.rangelog.broker.coordinator.archive;
