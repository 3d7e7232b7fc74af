/**
 * Internal: timing, broker addresses and call tracking that the client's state machines share.
 * State belongs to one event loop unless its class says that it is thread-safe.
 */
package io.rangelog.client.common;
