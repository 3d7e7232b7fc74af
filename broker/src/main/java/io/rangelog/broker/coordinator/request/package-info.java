/**
 * Answers the clients' administrative, routing and health requests.
 *
 * <p>A final answer is sent only after the shard's leadership has been confirmed.
 */
package io.rangelog.broker.coordinator.request;
