/**
 * Streams records between JSON Lines and a topic, with bounded memory.
 *
 * <p>Invariants: the output of {@code consume} is valid input for {@code produce} and preserves all
 * bytes; the sequence of an input line depends only on the count of non-blank lines before it; a
 * cursor file never covers a record that was not written to stdout.
 */
package io.rangelog.cli.records;
