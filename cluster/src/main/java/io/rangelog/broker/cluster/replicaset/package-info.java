/**
 * The replica sets: the groups of brokers that replicate each other's streams. They are
 * preferences, and a stream's own replica list is authoritative, so no invariant depends on them.
 */
package io.rangelog.broker.cluster.replicaset;
