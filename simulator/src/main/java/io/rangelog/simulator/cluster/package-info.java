/** Runs production brokers on simulated hosts, and starts, pauses and kills their processes. */
package io.rangelog.simulator.cluster;
