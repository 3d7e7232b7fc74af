/** Rebuilds the metadata that a shard has lost from the surviving copies of its streams. */
package io.rangelog.broker.coordinator.rebuild;
