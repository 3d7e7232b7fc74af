/**
 * The interface between the benchmark and the system under test, and its Rangelog implementation.
 * The generator and the checker see nothing else of a client or a cluster.
 */
package io.rangelog.bench.driver;
