/**
 * Decides which broker leads which keys, for all topics at once (journal/placement-planner.md). It
 * reads no metadata, clock or network, and draws no random number. All loads are in the unit of
 * {@link io.rangelog.broker.cluster.LoadUnits}, per second.
 */
package io.rangelog.broker.policy.planner;
