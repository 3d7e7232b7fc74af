/**
 * SWIM failure detection with the Lifeguard extensions, and dissemination of one small payload per
 * member. {@link io.rangelog.consensus.swim.SwimNode} is the entry point. All results are hints.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>Only a member raises its own generation or version, and only a higher generation ends a
 *       suspicion.
 *   <li>A member that has been heard from is declared dead only by a local suspicion timeout, so a
 *       healed partition does not spread one side's verdicts to the other.
 *   <li>Steady-state traffic per member is bounded by the configuration, whatever the member count.
 * </ul>
 */
package io.rangelog.consensus.swim;
