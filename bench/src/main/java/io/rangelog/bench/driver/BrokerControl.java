package io.rangelog.bench.driver;

import java.io.IOException;
import java.util.List;

/** The broker processes of a cluster that the run started. Thread-safe. */
public interface BrokerControl {
  /** What one broker has used so far, killed processes included. */
  record Usage(double cpuSeconds, long diskReadBytes) {}

  /** Returns the usage of each broker, or an empty list if the cluster does not measure it. */
  default List<Usage> listUsage() throws IOException {
    return List.of();
  }

  void addBrokers(int count) throws IOException, InterruptedException;

  void killBroker(int brokerIndex) throws IOException, InterruptedException;

  /** Sends SIGTERM, and returns when the process has ended. */
  void stopBroker(int brokerIndex) throws IOException, InterruptedException;

  void restartBroker(int brokerIndex) throws IOException, InterruptedException;

  void pauseBroker(int brokerIndex) throws IOException, InterruptedException;

  void resumeBroker(int brokerIndex) throws IOException, InterruptedException;

  /** Removes the brokers' files, and no others, from the page cache. */
  void evictPageCache() throws IOException, InterruptedException;

  /** Returns the CPU time of all brokers so far, killed processes included. */
  double getCpuSeconds() throws IOException;

  /** Returns the highest resident set size so far of any one broker process. */
  long getPeakResidentBytes() throws IOException;

  /** Returns the type of the file system that holds the brokers' data. */
  String getFileSystemType() throws IOException;

  /** Throws if a broker has exited without having been killed. */
  void requireNoUnexpectedExit() throws IOException;
}
