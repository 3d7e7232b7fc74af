/**
 * Internal: the worker of a consumer group, on top of a plain consumer, and the group admin calls.
 *
 * <p>A worker returns records only for keys that it owns and has not offered to release, and only
 * within a session timeout of sending its last answered heartbeat. The coordinator waits at least
 * that long before it replaces the worker. The worker releases revoked keys only with a commit that
 * covers every record that it returned for them.
 */
package io.rangelog.client.group;
