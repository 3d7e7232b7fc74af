/**
 * Adapts the JVM and the operating system to a broker: limits, heap, thread priorities, warm-up,
 * logging and signals.
 */
package io.rangelog.server.process;
