package io.rangelog.localcluster;

import io.rangelog.runtime.HostAndPort;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;

/** Selects the listen addresses of local brokers. */
public final class LoopbackAddresses {
  static final String HOST = "127.0.0.1";

  // Below the ephemeral ports, so that no outgoing connection takes the port of a stopped broker.
  // Some systems start them far below Linux's default of 32768.
  private static final int MIN_FREE_PORT = 10_000;
  private static final int MAX_FREE_PORT = 16_000;
  // It exceeds the range of the free ports, so no broker gets a Kafka port of another.
  private static final int KAFKA_PORT_OFFSET = -6000;
  private static final int KAFKA_BASE_PORT_OFFSET = 500;

  private static final int MAX_PORT_ATTEMPTS = 1000;

  /**
   * A UDP socket on each selected port number keeps other processes that use this class from
   * selecting it while its broker is not running.
   */
  private static final Queue<DatagramSocket> RESERVATIONS = new ConcurrentLinkedQueue<>();

  private LoopbackAddresses() {}

  /** Throws if another process listens on {@code address}. */
  static void requireFreeAddress(String address) throws IOException {
    HostAndPort parsed = HostAndPort.parse(address);
    try (ServerSocket socket = new ServerSocket()) {
      socket.bind(new InetSocketAddress(parsed.host(), parsed.port()));
    } catch (IOException e) {
      throw new IOException("cannot listen on " + address + ": " + e.getMessage(), e);
    }
  }

  /** Returns the address of the Kafka listener of the broker that listens on {@code address}. */
  static String getKafkaAddress(String address, int basePort) {
    int offset = basePort == 0 ? KAFKA_PORT_OFFSET : KAFKA_BASE_PORT_OFFSET;
    return new HostAndPort(HOST, HostAndPort.parse(address).port() + offset).toString();
  }

  public static String findFreeAddress(List<String> usedAddresses) throws IOException {
    IOException lastFailure = null;
    for (int attempt = 0; attempt < MAX_PORT_ATTEMPTS; attempt++) {
      int port = ThreadLocalRandom.current().nextInt(MIN_FREE_PORT, MAX_FREE_PORT);
      String address = new HostAndPort(HOST, port).toString();
      try {
        requireFreeAddress(address);
        requireFreeAddress(getKafkaAddress(address, /* basePort= */ 0));
        if (!usedAddresses.contains(address)) {
          RESERVATIONS.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
          return address;
        }
      } catch (IOException e) {
        lastFailure = e;
      }
    }
    throw new IOException(
        "found no free port between " + MIN_FREE_PORT + " and " + MAX_FREE_PORT, lastFailure);
  }
}
