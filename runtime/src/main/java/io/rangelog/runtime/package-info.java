/**
 * The interfaces through which state machines reach clocks, randomness, the network and the disk.
 * Production and simulation each implement them, so both run the same protocol code.
 */
package io.rangelog.runtime;
