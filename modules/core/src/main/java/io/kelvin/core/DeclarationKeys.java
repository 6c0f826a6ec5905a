package io.kelvin.core;

/**
 * The keys of {@link TileMetadata#declarations}. The catalog stores them, so they must not change.
 */
public final class DeclarationKeys {
  /** The units that are stated outside a band; empty if the band has none and none are stated. */
  public static final String UNITS = "units";

  public static final String DESCRIPTION = "description";
  public static final String BAND_NAME = "STAC band name";
  public static final String STANDARD_NAME = "standard_name";
  public static final String POSITIVE = "positive";

  /** The names of the dimensions that give components, with commas. Only their count must agree. */
  public static final String DIMENSIONS = "further dimensions";

  /** The names of those dimensions, if the components are matched by index. */
  public static final String UNLABELLED_DIMENSIONS = "dimensions without labels";

  /** Precedes a meaning of a flag; the value is its code or mask. */
  public static final String FLAG_PREFIX = "code of the flag ";

  /** The name of a dimension, or units, that are not recorded. */
  public static final String UNKNOWN = "?";

  private DeclarationKeys() {}
}
