/**
 * The routes under {@code /v1}, as calls of the public client.
 *
 * <p>Invariants: a request acts only through the client of its own bearer token, so the broker
 * alone checks rights; a cursor in a response covers exactly the records up to that response;
 * cached producers and consumers change only the speed of an answer.
 */
package io.rangelog.gateway.api;
