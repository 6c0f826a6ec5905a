package io.kelvin.protocol;

import io.kelvin.core.LanguageVersion;
import io.kelvin.core.Query;
import io.kelvin.core.QueryParser;
import io.kelvin.protocol.proto.QuerySpec;

/** Reads accepted queries. */
public final class QuerySpecs {
  private QuerySpecs() {}

  /**
   * Returns the query's text, and leaves it as UTF-8 in {@code spec}. {@link
   * QuerySpec#getQueryJson} would store a String there, which is twice as large if any character is
   * outside Latin-1.
   */
  public static String decodeQueryJson(QuerySpec spec) {
    return spec.getQueryJsonBytes().toStringUtf8();
  }

  /** Parses the query with the meaning that it had when it was accepted. */
  public static Query parseQuery(QuerySpec spec) {
    return QueryParser.parse(
        decodeQueryJson(spec), LanguageVersion.fromNumber(spec.getLanguageVersion()));
  }
}
