/**
 * A broker's copies of streams, and the follower role.
 *
 * <p>Only one process ever appends to a stream, so every copy is a prefix of one block sequence. A
 * copy acknowledges blocks only while it is active. A fence, a closure or a restart ends that for
 * good, and blocks that it fetches afterwards commit nothing.
 */
package io.rangelog.broker.dataplane.replica;
