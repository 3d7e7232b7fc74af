package io.rangelog.server.monitoring;

/** A part of the process that contributes to each scrape. */
public interface MetricSource {
  void addMetrics(BrokerMetrics metrics);
}
