/**
 * Assembles the control plane of a broker. {@link io.rangelog.broker.cluster.node.ClusterNode} is
 * the entry point.
 *
 * <p>A broker starts in this order: it discovers its cluster, makes its membership durable, starts
 * its Raft groups, registers, and starts the data plane.
 */
package io.rangelog.broker.cluster.node;
