package io.kelvin.core.crs;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;

/** The exceptions for an invalid or unsupported coordinate system. */
public final class CrsFailures {
  private static final String REPROJECTION_ADVICE =
      "; reproject the file, as `gdalwarp -t_srs EPSG:4326` does";
  private static final String PARAMETER_ADVICE = "; add it to the file";

  /** The cause of a refusal of a regional datum whose shift is unknown. */
  private static final class UnknownDatumException extends Exception {
    private static final long serialVersionUID = 1;
  }

  private CrsFailures() {}

  static KelvinException createUnknownDatum(String name) {
    return new KelvinException(
        ErrorCode.INVALID_INPUT,
        createUnsupported("datum '" + name + "' without towgs84 parameters").getMessage(),
        new UnknownDatumException());
  }

  /** Returns whether {@code failure} or one of its causes is of {@link #createUnknownDatum}. */
  static boolean isUnknownDatum(Throwable failure) {
    Throwable cause = failure.getCause();
    return cause instanceof UnknownDatumException || (cause != null && isUnknownDatum(cause));
  }

  static KelvinException createInvalid(String message) {
    return new KelvinException(ErrorCode.INVALID_INPUT, message);
  }

  public static KelvinException createUnsupported(String subject) {
    return createInvalid(subject + " is not supported" + REPROJECTION_ADVICE);
  }

  static KelvinException createMissingParameter(String name) {
    return createInvalid("projection parameter " + name + " is missing" + PARAMETER_ADVICE);
  }

  /** Returns the message of {@code failure} for a system that does not come from a file. */
  public static String getMessageWithoutFileAdvice(KelvinException failure) {
    return failure.getMessage().replace(REPROJECTION_ADVICE, "").replace(PARAMETER_ADVICE, "");
  }
}
