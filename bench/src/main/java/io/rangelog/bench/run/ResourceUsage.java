package io.rangelog.bench.run;

import io.rangelog.bench.driver.BrokerControl;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** CPU time of this process and of the brokers; the latter is 0 for a cluster that is not local. */
record ResourceUsage(double generatorCpuSeconds, double brokerCpuSeconds) {

  static ResourceUsage measureUsage(@Nullable BrokerControl brokers) throws IOException {
    Duration ownCpuTime = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    return new ResourceUsage(
        ownCpuTime.toMillis() / 1e3, brokers == null ? 0 : brokers.getCpuSeconds());
  }

  ResourceUsage subtract(ResourceUsage earlier) {
    return new ResourceUsage(
        roundToHundredths(generatorCpuSeconds - earlier.generatorCpuSeconds),
        roundToHundredths(brokerCpuSeconds - earlier.brokerCpuSeconds));
  }

  static double roundToHundredths(double value) {
    return Math.round(value * 100) / 100.0;
  }
}
