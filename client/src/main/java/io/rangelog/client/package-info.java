/**
 * The public API; start at {@link io.rangelog.client.RangelogClient}. Only {@link
 * io.rangelog.client.Admin} shows ranges. Subpackages are the implementation.
 *
 * <p>Futures complete, and callbacks run, on a client I/O thread. Code that runs there must not
 * call the blocking methods; each of them has a non-blocking form.
 */
package io.rangelog.client;
