/**
 * Measures how costs grow with brokers, ranges and time. It runs production brokers and clients
 * with default timeouts in virtual time, without the invariant checkers, whose model of every block
 * does not fit in memory at this size. Each record is still checked at its consumer.
 */
package io.rangelog.simulator.scale;
