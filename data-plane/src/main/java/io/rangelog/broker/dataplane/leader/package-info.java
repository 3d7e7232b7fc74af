/**
 * The leader role of a stream: it deduplicates records, builds blocks, replicates them, commits
 * them on a majority, and carries out the coordinator's operations as markers.
 *
 * <p>A leader holds no lease. It acknowledges only what a majority acknowledged before being fenced
 * (I3), and accepts an interval only after a majority has its producer state (I5).
 */
package io.rangelog.broker.dataplane.leader;
