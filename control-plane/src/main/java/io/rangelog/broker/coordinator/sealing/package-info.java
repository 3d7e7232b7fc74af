/**
 * Drives an open stream: it delivers assignments, detects failures and recovers streams.
 *
 * <p>This package decides where a stream ends. It does not choose the brokers of a successor.
 */
package io.rangelog.broker.coordinator.sealing;
