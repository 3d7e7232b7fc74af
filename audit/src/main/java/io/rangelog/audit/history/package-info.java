/**
 * The files that the workload writes and the checker reads. All times of one history come from the
 * monotonic clock of one machine. An invocation is timed before its call and a completion after it,
 * so the recorded interval contains the real one.
 */
package io.rangelog.audit.history;
