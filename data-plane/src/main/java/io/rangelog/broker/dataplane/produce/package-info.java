/**
 * The broker's side of produce connections: admitting records fairly among topics, routing them to
 * leaders, holding them during a handoff, and rejecting them.
 *
 * <p>Once a record is rejected, or may be lost with its stream, no later record of its key is
 * accepted from the same attempt (I6). A connection's requests are processed in order only within
 * each topic.
 */
package io.rangelog.broker.dataplane.produce;
