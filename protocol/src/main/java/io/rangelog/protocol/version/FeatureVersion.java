package io.rangelog.protocol.version;

import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.WireVersion;

/** The stored and replicated formats of one release. The numbers are stored and sent. */
public enum FeatureVersion {
  /** Also that of all data without a feature version, which Protobuf reads as 0. */
  V0_2(0, "0.2"),
  V0_3(1, "0.3");

  public static final FeatureVersion OLDEST = V0_2;
  public static final FeatureVersion NEWEST = V0_3;

  private final int number;
  private final String release;

  FeatureVersion(int number, String release) {
    this.number = number;
    this.release = release;
  }

  public static FeatureVersion fromNumber(int number) {
    for (FeatureVersion version : values()) {
      if (version.number == number) {
        return version;
      }
    }
    throw new MalformedDataException(
        "feature version number %d is unknown to release %s".formatted(number, NEWEST.release));
  }

  /** Returns the newest version of the release whose highest wire version is given. */
  public static FeatureVersion fromWireVersion(int wireVersion) {
    return wireVersion >= WireVersion.V0_3 ? V0_3 : V0_2;
  }

  public static FeatureVersion selectNewer(FeatureVersion first, FeatureVersion second) {
    return first.isAtLeast(second) ? first : second;
  }

  public int getNumber() {
    return number;
  }

  /** Returns the name that users see, such as {@code 0.3}. */
  public String getRelease() {
    return release;
  }

  public boolean isAtLeast(FeatureVersion other) {
    return number >= other.number;
  }
}
