/**
 * Internal: the read path, from subscriptions to polled batches.
 *
 * <p>Each interval has one source at a time, and a new source starts at the fetch position, so the
 * prefetch queue holds each key's records once and in order. The fetch position belongs to the loop
 * and never moves backward. The application's cursor is separate, and covers only what polls have
 * returned.
 */
package io.rangelog.client.consume;
