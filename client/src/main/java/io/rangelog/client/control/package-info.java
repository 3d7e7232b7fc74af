/**
 * Internal: control requests and the admin calls on top of them. Every attempt of one call carries
 * the same idempotency key, so a retried change is applied once.
 */
package io.rangelog.client.control;
