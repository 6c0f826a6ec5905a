package io.kelvin.ingest.source;

import io.kelvin.core.KelvinException;
import java.util.Optional;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The attributes in which GDAL describes the time dimension of a NetCDF file that it converted. */
public final class GdalSeries {
  /** What gdalwarp writes for an item that differs between its sources. */
  public static final String CONFLICT_VALUE = "*";

  private static final Pattern VALUES_NAME = Pattern.compile("(?:GDAL_)?NETCDF_DIM_(.+)_VALUES");
  private static final Pattern TIME_NAME =
      Pattern.compile("(?i).*time.*|t|(date|day|month|year)s?");

  /** The start of an array of several values as rioxarray writes it, such as "[ 0. 12. 24.]". */
  private static final Pattern NUMPY_ARRAY = Pattern.compile("\\[\\s*+\\S++\\s++[^\\]]");

  private GdalSeries() {}

  /** GDAL's NetCDF output omits the units of a dimension, so its name counts too. */
  public static boolean isTimeDimension(String name, Attributes fileAttributes) {
    return TIME_NAME.matcher(name).matches()
        || fileAttributes.getText(name + "#units").contains(" since ");
  }

  /** Throws if {@code fileAttributes} have a start time that was copied from several steps. */
  public static void checkStartOfSingleStep(Attributes fileAttributes) {
    for (String name : new TreeSet<>(fileAttributes.values().keySet())) {
      Matcher match = VALUES_NAME.matcher(name);
      if (match.matches()
          && isTimeDimension(match.group(1), fileAttributes)
          && hasSeveralValues(fileAttributes, name)) {
        Optional<FileTime> start = FileTime.findInAttributes(fileAttributes);
        if (start.isPresent()) {
          throw createStartAmbiguity(start.get(), name + " has several times");
        }
      }
    }
  }

  /** Refuses {@code start}, which {@code evidence} shows to be that of a whole series. */
  public static KelvinException createStartAmbiguity(FileTime start, String evidence) {
    return Failures.createInvalid(
        "the time is ambiguous: %s is the start of a series (%s), and the conversion by GDAL lost the time of the step; give --time with the readings' instant"
            .formatted(start, evidence));
  }

  private static boolean hasSeveralValues(Attributes attributes, String name) {
    NumericArray numbers = attributes.getNumbers(name);
    String text = attributes.getText(name);
    return numbers != null
        ? numbers.getLength() > 1
        : text.contains(",")
            || NUMPY_ARRAY.matcher(text).lookingAt()
            || text.equals(CONFLICT_VALUE);
  }
}
