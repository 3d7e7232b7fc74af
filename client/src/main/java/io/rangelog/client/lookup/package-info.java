/**
 * Finds the latest record of a key. Its leader searches the active run behind a barrier, and
 * replicas then search the sealed runs from the newest to the oldest.
 *
 * <p>A record is returned only once every newer run has been searched. Routes and addresses are
 * hints, because each broker proves that it holds the run.
 */
package io.rangelog.client.lookup;
