/**
 * Assembles the coordinator of a topic shard for each Raft term, and dispatches its requests and
 * reports.
 */
package io.rangelog.broker.coordinator.shard;
