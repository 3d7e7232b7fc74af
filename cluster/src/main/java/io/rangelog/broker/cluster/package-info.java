/**
 * The types that all parts of a broker's control plane share. Its subpackages join a cluster, host
 * Raft groups and reach their leaders, on the control loop. The package {@code node} assembles
 * them.
 */
package io.rangelog.broker.cluster;
