/**
 * The broker registry and the placement of the Raft groups. The root group replicates them as one
 * versioned {@code ClusterState}, and every broker caches the latest version that it has seen. Only
 * committed versions leave the root group, so a higher version is always the newer one.
 */
package io.rangelog.broker.cluster.registry;
