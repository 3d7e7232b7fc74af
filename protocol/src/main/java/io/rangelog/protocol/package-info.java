/**
 * Wire and block formats, hash intervals and cursors. Nothing here performs I/O. Every parser
 * throws {@link io.rangelog.protocol.MalformedDataException} on invalid input, and allocates no
 * more than its input justifies.
 */
package io.rangelog.protocol;
