/**
 * Drives a stream through its life: it delivers assignments, detects failures, recovers, closes and
 * deletes streams.
 *
 * <p>This package decides where a stream ends. It does not choose the brokers of a successor.
 */
package io.rangelog.broker.coordinator.sealing;
