/**
 * The cursor and its encoding. A cursor names no range, segment, stream or broker, so it stays
 * valid through every seal. Its encoding is canonical: equal cursors have equal bytes.
 */
package io.rangelog.protocol.cursor;
