package io.kelvin.ingest.crs;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;

/** The exceptions for an invalid or unsupported coordinate system. */
public final class CrsFailures {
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
    return createInvalid(
        subject + " is not supported; reproject the file, as `gdalwarp -t_srs EPSG:4326` does");
  }

  static KelvinException createMissingParameter(String name) {
    return createInvalid("projection parameter " + name + " is missing; add it to the file");
  }
}
