/**
 * Serves a connection on two loops: one owns its socket, and the other its handler. A broker uses
 * this to move sockets, TLS and parsing from its data loop to I/O loops (journal/io-loops.md).
 *
 * <ul>
 *   <li>The events of a connection keep their order in each direction, and cross in batches.
 *   <li>Input that the handler's loop has not processed is bounded, and stops the socket's reads.
 *   <li>Output that the socket's loop has not taken counts as queued, so senders bound it.
 *   <li>No class here sends a frame of its own, so a hung handler's loop is silent.
 * </ul>
 */
package io.rangelog.runtime.bridge;
