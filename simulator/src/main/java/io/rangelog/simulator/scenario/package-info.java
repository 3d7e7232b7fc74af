/** The parameters of a run, all drawn from its seed. */
package io.rangelog.simulator.scenario;
