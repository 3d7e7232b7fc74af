/**
 * Internal: the send path, from the application's thread to the acknowledgement.
 *
 * <p>Each record stays in the {@code KeyQueue} of its key's interval until it is answered. A route
 * attaches whole queues to a connection, which transmits from them. The work for an event is
 * therefore proportional to the records in flight that it affects, whatever the backlog.
 *
 * <p>Send order (I6) rests on one invariant: a queue holds each key in send order, and its records
 * in flight are a prefix of it, on one connection. A queue leaves its connection only after a
 * rejection or the connection's close has taken back that whole prefix. A record that has failed is
 * never transmitted again.
 */
package io.rangelog.client.produce;
