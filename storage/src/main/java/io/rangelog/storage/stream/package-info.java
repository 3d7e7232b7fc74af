/**
 * The blocks of all streams: a shared tail cache, and per stream a data file with a sparse index.
 *
 * <ul>
 *   <li>Every appended block is in the cache, in its data file, or both. The cache evicts only
 *       blocks that are written.
 *   <li>A block is indexed, and read from its data file, only after its group is durable. Only the
 *       group itself writes it to that file earlier.
 *   <li>A data file that a checkpoint counts is never created again after its deletion.
 *   <li>No file stays open between groups, and a stream without cached blocks has no buffer.
 * </ul>
 */
package io.rangelog.storage.stream;
