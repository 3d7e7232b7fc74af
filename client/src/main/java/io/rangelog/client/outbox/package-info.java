/**
 * Internal: stages and publishes the outputs of a group's workers. {@code model/outbox.pml} checks
 * the protocol.
 *
 * <ul>
 *   <li>A cursor is reported only together with the staged outputs of all its commits.
 *   <li>Only outputs whose commit the group has confirmed are published.
 *   <li>The worker and each drain publish in the same order, with the same producer ID and
 *       sequences, and stop at their first failure.
 * </ul>
 */
package io.rangelog.client.outbox;
