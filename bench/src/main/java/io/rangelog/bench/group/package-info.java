/**
 * Joins generator processes into one run. Generator 0 holds the {@link
 * io.rangelog.bench.group.Coordinator}; every other one sends it requests over one TCP connection.
 * GroupBenchMessages carry only measurements: clock readings, histograms, seal times and send
 * outcomes. Each process reads the scenario and the brokers' addresses from its own command line.
 *
 * <p>A run proceeds in <em>rounds</em>. Each process contributes one value, and receives the values
 * of the others once all have contributed or disconnected. A run in one process is a group of one.
 */
package io.rangelog.bench.group;
