package io.kelvin.core;

import java.util.List;

/**
 * The names under which {@link TileMetadata#coordinateHashes} states the identity of a granule.
 * Each is compared only if both tiles state it, and none may contain a processing version.
 */
public final class GranuleKey {
  public static final String PLATFORM = ":platform";
  public static final String INSTRUMENT = ":instrument";
  public static final String ORBIT = ":orbit";
  public static final String SCENE = ":scene";

  /** The key that the file's layout defines. */
  public static final String GRANULE = ":granule";

  /** The group of the coordinates, which tells the beams of one instrument apart. */
  public static final String GROUP = ":group";

  /** A forecast's reference time, which tells runs with common valid times apart. */
  public static final String REFERENCE_TIME = ":reference_time";

  /** Overlapping tiles that agree in one of these, and differ in none, are the same granule. */
  public static final List<String> IDENTIFYING_NAMES = List.of(ORBIT, SCENE, GRANULE);

  /** These do not distinguish tiles with the same positions; a reprocessing can correct them. */
  public static final List<String> CORRECTABLE_NAMES =
      List.of(ORBIT, SCENE, GRANULE, GROUP, REFERENCE_TIME);

  private GranuleKey() {}
}
