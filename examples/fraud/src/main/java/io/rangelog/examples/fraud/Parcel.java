package io.rangelog.examples.fraud;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What is known about one parcel. Two topics have no common order, so a scan can precede the route.
 *
 * @param route the hubs that the parcel should pass; empty until its route arrives
 * @param uncheckedHubs of the scans that wait for the route
 */
record Parcel(List<String> route, List<String> uncheckedHubs) {
  static final Parcel UNKNOWN = new Parcel(List.of(), List.of());

  /** The scan that ends a parcel's state. */
  private static final String DELIVERED = "delivered";

  private static final int MAX_HUB_COUNT = 1000;
  private static final Pattern HUB_PATTERN = Pattern.compile("[a-z]{1,32}");

  /** An empty value means that the parcel has no state. */
  static Parcel decode(byte[] value) {
    String[] lists = new String(value, UTF_8).split(";", -1);
    return value.length == 0 ? UNKNOWN : new Parcel(splitHubs(lists[0]), splitHubs(lists[1]));
  }

  byte[] encode() {
    return equals(UNKNOWN)
        ? new byte[0]
        : (String.join(",", route) + ";" + String.join(",", uncheckedHubs)).getBytes(UTF_8);
  }

  /** Throws {@link IllegalArgumentException} unless {@code hubs} is a list like "ams,ber". */
  Parcel withRoute(String hubs) {
    return new Parcel(checkHubs(List.of(hubs.split(",", -1))), uncheckedHubs);
  }

  /** Throws {@link IllegalArgumentException} for an invalid {@code hub}. */
  Parcel withScan(String hub) {
    return new Parcel(
        route, checkHubs(Stream.concat(uncheckedHubs.stream(), Stream.of(hub)).toList()));
  }

  List<String> listUnexpectedHubs() {
    return route.isEmpty()
        ? List.of()
        : uncheckedHubs.stream()
            .filter(hub -> !route.contains(hub) && !hub.equals(DELIVERED))
            .toList();
  }

  /** Returns the state after the alerts of {@link #listUnexpectedHubs}. */
  Parcel removeCheckedScans() {
    if (route.isEmpty()) {
      return this;
    }
    return uncheckedHubs.contains(DELIVERED) ? UNKNOWN : new Parcel(route, List.of());
  }

  private static List<String> checkHubs(List<String> hubs) {
    if (hubs.size() > MAX_HUB_COUNT || !hubs.stream().allMatch(HUB_PATTERN.asMatchPredicate())) {
      throw new IllegalArgumentException(
          "a parcel has at most " + MAX_HUB_COUNT + " hubs, whose names are 1 to 32 letters");
    }
    return hubs;
  }

  private static List<String> splitHubs(String hubs) {
    return hubs.isEmpty() ? List.of() : List.of(hubs.split(","));
  }
}
