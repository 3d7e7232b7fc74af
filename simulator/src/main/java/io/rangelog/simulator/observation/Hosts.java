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

  /** Returns the address of a broker's move number {@code moveCount}, which no other one has. */
  public static String formatMovedAddress(int brokerId, int moveCount) {
    return formatBrokerHost(brokerId) + ":" + (7400 + moveCount);
  }

  public static boolean isBrokerHost(String host) {
    return host.startsWith(BROKER_PREFIX);
  }

  public static int parseBrokerId(String host) {
    return Integer.parseInt(host, BROKER_PREFIX.length(), host.length(), 10);
  }
}
