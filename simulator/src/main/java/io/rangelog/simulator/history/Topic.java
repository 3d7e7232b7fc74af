package io.rangelog.simulator.history;

/** A topic as its applications know it. */
public record Topic(String name, long retentionNanos) {}
