package io.kelvin.core;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * Hashes the values of coordinates other than position and time, such as a level, an ensemble
 * member or a wavelength. The catalog stores these hashes, so their definition must never change.
 */
public final class CoordinateHashes {
  /** Stands for values that could not be read. */
  public static final long UNKNOWN = 0;

  /** Starts the name of a file attribute, which is compared only if both files state it. */
  public static final String ATTRIBUTE_PREFIX = ":";

  /** Matches a whole name or standard name, in lower case. */
  private static final Pattern LEVEL_NAME =
      Pattern.compile(
          "z|alt|altitude|height\\d*|depth|p?lev|(pressure_|model_)?levels?|model_level_number"
              + "|(air_)?pressure|realization|(ensemble_)?member(_id)?|ensemble|ens|number"
              + "|(radiation_|band_)?(wavelength|frequency)|band(_id)?|channel");

  private CoordinateHashes() {}

  /** Returns whether {@code name} denotes a vertical level, an ensemble member or a band. */
  public static boolean isLevelName(String name) {
    return LEVEL_NAME.matcher(name.toLowerCase(Locale.ROOT)).matches();
  }

  /** Hashes a coordinate that is a variable of a tile, or that could be one. */
  public static long hashRange(double min, double max, String units) {
    return hashNumbers(new double[] {min, max}, units);
  }

  /** Rounds fractions to float32, so that the type in the file does not matter. */
  public static long hashNumbers(double[] values, String units) {
    MessageDigest digest = createDigest(Units.parse(units).epoch());
    ByteBuffer buffer = ByteBuffer.allocate(Long.BYTES);
    for (double value : values) {
      double rounded = value == Math.rint(value) ? value : (float) value;
      digest.update(buffer.putLong(0, Double.doubleToLongBits(rounded + 0.0)).array());
    }
    return ByteBuffer.wrap(digest.digest()).getLong();
  }

  public static long hashText(String text) {
    return ByteBuffer.wrap(createDigest(text).digest()).getLong();
  }

  private static MessageDigest createDigest(String text) {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      digest.update(text.getBytes(StandardCharsets.UTF_8));
      return digest;
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JDK has no SHA-256", e);
    }
  }
}
