package io.kelvin.ingest.source;

import io.kelvin.ingest.IngestOptions;
import io.kelvin.ingest.layout.Candidate;
import io.kelvin.ingest.layout.Layout;
import io.kelvin.ingest.layout.LayoutRequest;
import io.kelvin.ingest.layout.TimeExpression;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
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

  /**
   * Throws if the start attribute of a NetCDF file, which is its only time, may be that of a series
   * from which a conversion took a later step.
   */
  public static void checkStart(Attributes fileAttributes, String fileName, LayoutRequest request) {
    FileTime start = FileTime.findInAttributes(fileAttributes).orElse(null);
    if (start == null) {
      return;
    }
    Optional<String> evidence =
        fileAttributes.contains("GDAL")
            ? findSeriesEvidence(start, fileAttributes, fileName)
            : findStepList(fileAttributes);
    if (evidence.isPresent()) {
      throw request.createRefusal(
          describeProblem(start, evidence.get()), listStartCandidates(start, fileAttributes));
    }
  }

  /**
   * Returns what indicates that {@code start}, an attribute of a converted file, covers more than
   * the file's step. A product's name with the same date confirms the start of its period.
   */
  public static Optional<String> findSeriesEvidence(
      FileTime start, Attributes fileAttributes, String fileName) {
    boolean isConfirmed =
        FileTime.findInProductName(fileName)
            .filter(named -> getDay(named).equals(getDay(start)))
            .isPresent();
    return findStepList(fileAttributes)
        .or(() -> isConfirmed ? Optional.empty() : start.describeDifferentEnd(fileAttributes));
  }

  private static Instant getDay(FileTime time) {
    return time.instant().truncatedTo(ChronoUnit.DAYS);
  }

  private static Optional<String> findStepList(Attributes fileAttributes) {
    return fileAttributes.values().keySet().stream()
        .filter(
            name -> {
              Matcher match = VALUES_NAME.matcher(name);
              return match.matches()
                  && isTimeDimension(match.group(1), fileAttributes)
                  && hasSeveralValues(fileAttributes, name);
            })
        .sorted()
        .findFirst()
        .map(name -> name + " has several times");
  }

  public static String describeProblem(FileTime start, String evidence) {
    return "the time is ambiguous: %s may be the start of a series (%s), and a conversion by GDAL can lose the time of the step; if the file is a later step, give --time with its instant"
        .formatted(start, evidence);
  }

  /** Returns the times that the attribute {@code start} can give to all readings. */
  public static List<Candidate> listStartCandidates(FileTime start, Attributes fileAttributes) {
    Candidate stated =
        new Candidate(
            Layout.fromOptions(IngestOptions.DEFAULTS.withTime(TimeExpression.START)),
            "all readings are at " + start.instant() + ", as in a composite or a first step");
    return start.precedesPeriod(fileAttributes)
        ? List.of(
            new Candidate(
                Layout.fromOptions(IngestOptions.DEFAULTS.withTime(TimeExpression.NOMINAL_START)),
                "all readings are at %s, as in a composite of the period from that date"
                    .formatted(start.toNominalStart().instant())),
            stated)
        : List.of(stated);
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
