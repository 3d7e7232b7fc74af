/**
 * Scripted failure schedules for production brokers and clients. Each test asserts that its
 * situation occurred, runs under all checkers, and ends with {@link
 * io.rangelog.simulator.scripted.ScriptedRun#finish}. Durations are virtual time.
 *
 * <p>{@code -Drangelog.seedCount=N} runs each test with N seeds, and {@code -Drangelog.trace=true}
 * prints the trace.
 */
package io.rangelog.simulator.scripted;
