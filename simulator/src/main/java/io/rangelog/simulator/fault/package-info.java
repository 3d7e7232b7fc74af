/**
 * Injects faults at random times and at observed protocol steps. Every fault is logged as an
 * impairment, and ends by the end of the fault phase.
 */
package io.rangelog.simulator.fault;
