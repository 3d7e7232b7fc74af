package io.rangelog.simulator.history;

/** A topic as its applications know it. */
public record HistoryTopic(String name, long retentionNanos) {}
