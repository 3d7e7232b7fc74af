/**
 * The index from key hashes to the blocks of one stream. It divides the stream into <i>spans</i> of
 * consecutive blocks, and its file is a series of tables, each of which covers consecutive spans.
 *
 * <p>An intact table states only that some positions have no record of a hash. All copies of a
 * stream hold prefixes of one sequence, so that stays true after any crash. Positions that no
 * intact table covers count as possible matches, and file offsets are hints.
 */
package io.rangelog.storage.keyindex;
