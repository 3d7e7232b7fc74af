/**
 * Latency histograms, boundary latency, range statistics and the report. Latency runs from a
 * record's scheduled send time. Each recording thread has its own recorder, whose lock is contended
 * only when a window closes.
 */
package io.rangelog.bench.measure;
