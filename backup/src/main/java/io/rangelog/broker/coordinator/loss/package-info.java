/**
 * Handles lost writes: it truncates streams after an accepted loss, and rebuilds a shard's lost
 * metadata from the surviving copies of its streams.
 */
package io.rangelog.broker.coordinator.loss;
