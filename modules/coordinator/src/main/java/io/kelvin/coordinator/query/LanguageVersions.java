package io.kelvin.coordinator.query;

import io.kelvin.core.LanguageVersion;
import io.kelvin.core.Query;
import io.kelvin.core.QueryParser;
import io.kelvin.protocol.FeatureLevels;
import java.util.Objects;

/** Gives a new query a language version that every node of the cluster reads. */
final class LanguageVersions {
  private LanguageVersions() {}

  /** Fails with CONFLICT if that version gives an expression of {@code query} another meaning. */
  static LanguageVersion selectVersion(Query query, int featureLevel) {
    if (featureLevel >= FeatureLevels.LANGUAGE_VERSION_3) {
      return LanguageVersion.CURRENT;
    }
    Query earlier = QueryParser.parse(query.json(), LanguageVersion.V2);
    if (!Objects.equals(earlier.where(), query.where())
        || !earlier.getInputs().equals(query.getInputs())) {
      FeatureLevels.checkEnabled(
          "~ of a condition with True or False", FeatureLevels.LANGUAGE_VERSION_3, featureLevel);
    }
    return LanguageVersion.V2;
  }
}
