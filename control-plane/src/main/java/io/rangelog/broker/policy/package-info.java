/**
 * Scaling and placement decisions, as functions of measured load and broker liveness. They read no
 * metadata, clock or network. A decision is only a proposal: the metadata checks its precondition,
 * so a stale input costs efficiency and never safety.
 */
package io.rangelog.broker.policy;
