package io.kelvin.transport;

import java.util.OptionalInt;

/** An inclusive range of versions of the wire protocol. */
public record WireVersions(int minVersion, int maxVersion) {
  /** Earlier versions have a shorter hello, without a range. */
  static final int FIRST_NEGOTIATED_VERSION = 7;

  /**
   * The versions of this build. A release that changes the frames adds a version and keeps its
   * predecessor's, so that both run in one cluster. New methods and fields need a feature level
   * instead.
   */
  public static final WireVersions SUPPORTED = new WireVersions(FIRST_NEGOTIATED_VERSION, 7);

  /** Returns the highest version in both ranges. */
  OptionalInt findCommonVersion(WireVersions other) {
    int version = Math.min(maxVersion, other.maxVersion);
    return version >= Math.max(minVersion, other.minVersion)
        ? OptionalInt.of(version)
        : OptionalInt.empty();
  }
}
