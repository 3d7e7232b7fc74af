/**
 * A stateful, non-deterministic pipeline of up to three stages, and its checker. Its topics are
 * apart from those of the other workloads, whose checkers ignore its records.
 */
package io.rangelog.simulator.pipeline;
