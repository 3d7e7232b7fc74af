/**
 * Multiplexes produce connections as <i>channels</i> on shared connections, the <i>links</i>. A
 * channel runs from a client through one forwarder to a leader, and behaves as one {@link
 * io.rangelog.runtime.Connection}: each end receives a prefix of the frames that the other sent.
 *
 * <ul>
 *   <li>Only a client opens a channel, and a link never reuses a channel ID.
 *   <li>A failed link closes its channels, and a gap in a channel's frame numbers closes it.
 *   <li>No channel stops its link. Each has its own credit instead. A broker stops reading its
 *       links only while the loop of the channels' handlers is far behind.
 * </ul>
 */
package io.rangelog.runtime.channel;
