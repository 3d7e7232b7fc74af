/**
 * The control plane of a broker, without the topic metadata: how it joins a cluster, hosts Raft
 * groups and reaches their leaders. {@link io.rangelog.broker.cluster.ClusterNode} is the entry
 * point, and everything below it runs on the control loop.
 *
 * <p>A broker starts in this order: it discovers its cluster, makes its membership durable, starts
 * its Raft groups, registers, and starts the data plane.
 */
package io.rangelog.broker.cluster;
