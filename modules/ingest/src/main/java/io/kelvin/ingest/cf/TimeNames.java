package io.kelvin.ingest.cf;

import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.SourceVariable;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;

/** Recognizes the variables that hold the readings' time, whether or not their units are usable. */
final class TimeNames {
  /** The offsets that GHRSST and TROPOMI add to their reference time. */
  static final List<String> OFFSET_NAMES = List.of("sst_dtime", "delta_time");

  private static final String QUALIFIER =
      "(?:scan|line|row|pixel|frame|shot|sample|profile|sounding|obs|observation|measurement"
          + "|acquisition|sensing|start|mid|delta|offset|date|of|the|in|sec|seconds|utc|tai|gps|unix|j2000|iso|string)";

  /** Matches the concatenated words of scan_time or TimeUTC, but not those of integration_time. */
  private static final Pattern OBSERVATION_TIME =
      Pattern.compile(
          QUALIFIER + "{0,3}(?:times?|timestamps?|utc|mjd|julianda(?:y|te))" + QUALIFIER + "{0,3}");

  /** Abbreviations that are too weak to select a time, but not those of a measurement. */
  private static final Pattern ACQUISITION_TIME =
      Pattern.compile(
          "(?:(?:date)?time|utc)?(?:acq|acquired|meas|observed|pix|fov|footprint|beam|spot)(?:(?:date)?times?)?(?:utc)?"
              + "|t|epoch|juld");

  private static final Pattern MINUTE_TIME =
      Pattern.compile("(?:scan|line|pixel|obs|observation|acq|acquisition)timemin");

  private static final Pattern EPOCH = Pattern.compile("since.*\\d{4}", Pattern.CASE_INSENSITIVE);

  private static final Pattern TIME_ZONE =
      Pattern.compile(
          "time[ _]?zone|(offset|difference) (from|to) (UTC|GMT)\\s*$", Pattern.CASE_INSENSITIVE);

  private static final Pattern PRODUCTION_WORD =
      Pattern.compile(
          "processing|produc(tion|ed)|(creat|generat)(e|ion|ed)|calibration|modifi(cation|ed)"
              + "|archived?|ingest(ion|ed)?|(down|up)load(ed)?|written|publi(cation|shed)");

  private TimeNames() {}

  static boolean isNamedTime(SourceVariable variable) {
    return variable.getName().equalsIgnoreCase("time");
  }

  /** Returns whether {@code time} is named as sat_time is after a {@code lat} of sat_lat. */
  static boolean isNamedAfter(SourceVariable time, SourceVariable lat) {
    return VariableCatalog.getLowerCaseName(time)
        .equals(
            VariableCatalog.getLowerCaseName(lat)
                .replace("latitude", "time")
                .replace("lat", "time"));
  }

  static boolean isKnownOffset(SourceVariable variable) {
    return OFFSET_NAMES.contains(VariableCatalog.getLowerCaseName(variable));
  }

  static boolean isForecastReference(SourceVariable time) {
    return time.attributes().getText("standard_name").equals("forecast_reference_time");
  }

  /** Returns whether the name of {@code variable} has any of {@code words}. */
  static boolean hasWord(SourceVariable variable, String... words) {
    return !Collections.disjoint(VariableCatalog.splitWords(variable.getName()), List.of(words));
  }

  /** Returns whether {@code variable} is a production time or an offset from UTC. */
  static boolean isUnrelated(SourceVariable variable) {
    if (isDeclaredTime(variable)) {
      return false;
    }
    boolean isOffsetFromUtc =
        hasWord(variable, "offset", "delta")
            && (TextTimes.isText(variable) || !TimeUnits.isAbsolute(variable))
            && ((hasWord(variable, "utc") && !hasWord(variable, "time"))
                || TIME_ZONE.matcher(variable.attributes().getText("long_name")).find());
    return isOffsetFromUtc
        || (variable.getElementCount() == 1
            && hasWord(variable, "proc", "process", "processed", "update", "updated"))
        || VariableCatalog.splitWords(variable.getName()).stream()
            .anyMatch(PRODUCTION_WORD.asMatchPredicate());
  }

  /** Returns whether {@code variable} has a name such as obs_time_min, and units of minutes. */
  static boolean hasMinuteSuffix(SourceVariable variable) {
    return MINUTE_TIME.matcher(joinWords(variable.getName())).matches()
        && mayHaveMinuteSuffix(variable);
  }

  /** Also accepts names such as time_min, which can denote the time of a minimum. */
  static boolean mayHaveMinuteSuffix(SourceVariable variable) {
    return joinWords(variable.getName()).matches("(.*(time|utc)|t)min")
        && variable.getUnits().matches("(?i)min(ute)?s? .*");
  }

  /** Returns whether {@code variable} is named as converters name further axes: time1 or time_2. */
  static boolean isNumberedTime(SourceVariable variable) {
    return variable.getName().matches("(?i)time_?[1-9]\\d?");
  }

  /** Such a variable, as time_of_max, is a measurement if anything else states the time. */
  static boolean hasEventName(SourceVariable variable) {
    return !hasMinuteSuffix(variable)
        && hasWord(
            variable,
            "max",
            "maximum",
            "min",
            "minimum",
            "peak",
            "onset",
            "launch",
            "deployment",
            "sunrise",
            "sunset");
  }

  /** Returns whether {@code variable} is named time, or has an attribute that marks it as such. */
  static boolean isDeclaredTime(SourceVariable variable) {
    Attributes attributes = variable.attributes();
    return isNamedTime(variable)
        || attributes.getText("standard_name").equalsIgnoreCase("time")
        || attributes.getText("axis").equalsIgnoreCase("T")
        || attributes.getText("_CoordinateAxisType").equalsIgnoreCase("time");
  }

  /** Also accepts a name or long name such as scan_time, and units that mention an epoch. */
  static boolean isLikelyTime(SourceVariable variable) {
    return isDeclaredTime(variable)
        || hasObservationName(variable)
        || (!TextTimes.isText(variable) && EPOCH.matcher(variable.getUnits()).find());
  }

  static boolean hasObservationName(SourceVariable variable) {
    return isObservationTime(variable.getName())
        || isObservationTime(variable.attributes().getText("long_name"));
  }

  /** Accepts an observation name, and an abbreviation such as acq_time. */
  static boolean hasAcquisitionName(SourceVariable variable) {
    return hasObservationName(variable)
        || hasMinuteSuffix(variable)
        || ACQUISITION_TIME.matcher(joinWords(variable.getName())).matches();
  }

  private static boolean isObservationTime(String name) {
    return OBSERVATION_TIME.matcher(joinWords(name)).matches();
  }

  static String joinWords(String name) {
    return String.join("", VariableCatalog.splitWords(name));
  }
}
