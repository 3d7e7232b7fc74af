package io.rangelog.simulator.workload;

/** Code that runs on a client host, and is started again by each of its processes. */
public interface Application {
  void start(ClientSession session);
}
