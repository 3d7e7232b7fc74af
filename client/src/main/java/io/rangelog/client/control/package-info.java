/**
 * Internal: control requests and the admin calls on top of them. Every attempt of one call carries
 * the same idempotency key, so a retried change is applied once. A change also needs a single-use
 * ticket from its handler, so a delayed attempt has no effect after its call has returned.
 */
package io.rangelog.client.control;
