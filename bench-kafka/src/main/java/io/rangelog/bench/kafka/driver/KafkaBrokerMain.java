package io.rangelog.bench.kafka.driver;

import kafka.Kafka;
import kafka.tools.StorageTool;

/** Formats a broker's data directory unless it is formatted, then runs the broker. */
public final class KafkaBrokerMain {
  private KafkaBrokerMain() {}

  /** Takes the properties file and the cluster ID. */
  public static void main(String[] arguments) {
    String[] formatArguments = {
      "format", "--config", arguments[0], "--cluster-id=" + arguments[1], "--ignore-formatted"
    };
    int exitCode = StorageTool.execute(formatArguments, System.out);
    if (exitCode != 0) {
      System.exit(exitCode);
    }
    Kafka.main(new String[] {arguments[0]});
  }
}
