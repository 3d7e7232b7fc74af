/**
 * How a broker without a cluster finds or forms one. It joins only the cluster that has the
 * configured ID or, without one, that has every seed as a broker. Only the first seed forms a
 * cluster, and only after every seed has answered that it has none and the operator has asked one
 * of these processes to. A broker offers its cluster to others only once its own membership is
 * durable. See journal/cluster-formation.md.
 */
package io.rangelog.broker.cluster.formation;
