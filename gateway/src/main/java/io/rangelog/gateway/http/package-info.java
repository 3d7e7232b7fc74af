/**
 * An HTTP/1.1 server on one Netty event loop, which runs each handler on a virtual thread.
 *
 * <p>Invariants: a handler sees only complete requests, one per connection at a time; connections,
 * request bodies and unsent responses each have a budget; when a budget is exhausted, the peer that
 * has made no progress for the longest time loses its share first.
 */
package io.rangelog.gateway.http;
