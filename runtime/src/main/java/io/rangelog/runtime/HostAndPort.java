package io.rangelog.runtime;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An unresolved address. Its text form is {@code HOST:PORT}, with an IPv6 host in brackets. */
public record HostAndPort(String host, int port) {
  private static final Pattern FORMAT =
      Pattern.compile("(?:\\[([^\\]\\s]+)]|([^:/\\[\\]\\s]+)):([0-9]{1,5})");
  private static final int MAX_PORT = 65_535;

  public HostAndPort {
    if (port < 1 || port > MAX_PORT) {
      throw new IllegalArgumentException("port " + port + " is not between 1 and " + MAX_PORT);
    }
  }

  public static HostAndPort parse(String address) {
    Matcher matcher = FORMAT.matcher(address);
    if (!matcher.matches()) {
      throw new IllegalArgumentException("address '" + address + "' is not of the form HOST:PORT");
    }
    String host = matcher.group(1) != null ? matcher.group(1) : matcher.group(2);
    return new HostAndPort(host, Integer.parseInt(matcher.group(3)));
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
