/**
 * The blocks of all streams: a shared tail cache, and per stream a data file with a sparse index.
 *
 * <ul>
 *   <li>Every appended block is in the cache, in its data file, or both. The cache evicts only
 *       blocks that are written.
 *   <li>A block is written to its data file only after it is durable in the write-ahead log.
 *   <li>No file stays open, and a stream without cached blocks has no buffer.
 * </ul>
 */
package io.rangelog.storage.stream;
