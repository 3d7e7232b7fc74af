/**
 * What this broker believes about the others: liveness, incarnation and load. It combines direct
 * evidence from the peer links with SWIM gossip. All of it is a hint; only fences and committed
 * metadata decide anything.
 */
package io.rangelog.broker.cluster.liveness;
