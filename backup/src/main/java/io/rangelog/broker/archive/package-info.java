/**
 * A broker's access to the archive. It uploads, verifies and serves closed streams as their
 * coordinators command, and decides nothing itself.
 *
 * <p>Requests and compression run on loops of their own, so neither a produce nor a read of a local
 * copy waits for the store.
 */
package io.rangelog.broker.archive;
