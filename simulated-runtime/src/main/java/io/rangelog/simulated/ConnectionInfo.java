package io.rangelog.simulated;

import io.rangelog.protocol.proto.Hello;

/** Identifies a simulated connection. {@code id} is unique within its network. */
public record ConnectionInfo(long id, String clientHost, String serverHost, Hello hello) {
  public boolean involvesHost(String host) {
    return clientHost.equals(host) || serverHost.equals(host);
  }
}
