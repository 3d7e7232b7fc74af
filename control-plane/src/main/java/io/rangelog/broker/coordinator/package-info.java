/**
 * The coordinator of a topic shard: it turns reports and requests into metadata changes, and
 * committed metadata into stream commands.
 *
 * <ul>
 *   <li>Only committed metadata is sent to brokers, except Fence and Copy, which are always safe.
 *   <li>Everything in this package is soft state. A new coordinator rebuilds it from the metadata
 *       and from the reports that replicas repeat.
 *   <li>The steps of a seal run on events. Timers only resend, time out and start background work.
 *   <li>A deposed coordinator can cause a needless recovery, but never a deletion or a wrong error.
 * </ul>
 */
package io.rangelog.broker.coordinator;
