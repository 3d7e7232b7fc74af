package io.rangelog.simulator.observation;

/** The naming scheme of simulated broker hosts. */
public final class Hosts {
  private static final String BROKER_PREFIX = "broker";

  private Hosts() {}

  public static String formatBrokerHost(int brokerId) {
    return BROKER_PREFIX + brokerId;
  }

  public static String formatBrokerAddress(int brokerId) {
    return formatBrokerHost(brokerId) + ":7400";
  }

  public static boolean isBrokerHost(String host) {
    return host.startsWith(BROKER_PREFIX);
  }

  public static int parseBrokerId(String host) {
    return Integer.parseInt(host, BROKER_PREFIX.length(), host.length(), 10);
  }
}
