/**
 * Internal: the send path, from the application's thread to the acknowledgement.
 *
 * <p>Send order (I6) rests on one invariant: the unanswered records of a key are a prefix on one
 * connection, in send order, followed by a suffix in the topic's waiting queue. A key leaves its
 * connection only through a rejection or the connection's close, and both take all of its records
 * back. A record that has failed is never transmitted again.
 */
package io.rangelog.client.produce;
