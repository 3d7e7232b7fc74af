package io.rangelog.simulator.history;

import org.jspecify.annotations.Nullable;

/**
 * One call of {@code getLatest} that has returned an answer.
 *
 * @param record null if the key was reported as absent
 */
public record Lookup(
    HistoryTopic topic,
    String key,
    long startNanos,
    long endNanos,
    @Nullable SentRecord record,
    long position) {}
