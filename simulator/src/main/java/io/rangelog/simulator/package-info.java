/**
 * Runs the production brokers and clients on one thread from one seed, injects faults, requires
 * convergence, and checks the promises and invariants. See {@code docs/testing/correctness.md}.
 */
package io.rangelog.simulator;
