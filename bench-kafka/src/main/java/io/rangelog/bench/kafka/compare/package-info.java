/**
 * The command {@code bin/compare}. Every run has a new cluster and a new generator JVM, so that no
 * system profits from the compiled code of an earlier run.
 */
package io.rangelog.bench.kafka.compare;
