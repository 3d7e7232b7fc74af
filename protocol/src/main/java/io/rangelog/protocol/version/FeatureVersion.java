package io.rangelog.protocol.version;

import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.WireVersion;
import java.util.function.ToIntFunction;

/** The stored and replicated formats of one release. The numbers are stored and sent. */
public enum FeatureVersion {
  /** Also that of all data without a feature version, which Protobuf reads as 0. */
  V0_2(0, "0.2", WireVersion.V0_2),
  V0_3(1, "0.3", WireVersion.V0_3),
  V0_4(2, "0.4", WireVersion.V0_4),
  V0_5(3, "0.5", WireVersion.V0_5);

  public static final FeatureVersion OLDEST = V0_2;

  /** The lowest version at which brokers of this release run. They only read older data. */
  public static final FeatureVersion PREVIOUS = V0_4;

  public static final FeatureVersion NEWEST = V0_5;

  private final int number;
  private final String release;
  private final int wireVersion;

  FeatureVersion(int number, String release, int wireVersion) {
    this.number = number;
    this.release = release;
    this.wireVersion = wireVersion;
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
    return findNewest(FeatureVersion::getWireVersion, wireVersion);
  }

  /**
   * Returns the newest version for which {@code getFormatVersion} is at most {@code formatVersion},
   * or else the oldest.
   */
  public static FeatureVersion findNewest(
      ToIntFunction<FeatureVersion> getFormatVersion, int formatVersion) {
    FeatureVersion newest = OLDEST;
    for (FeatureVersion version : values()) {
      if (getFormatVersion.applyAsInt(version) <= formatVersion) {
        newest = version;
      }
    }
    return newest;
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

  /** Returns the highest wire version of the release. */
  public int getWireVersion() {
    return wireVersion;
  }

  public boolean isAtLeast(FeatureVersion other) {
    return number >= other.number;
  }
}
