package io.kelvin.coordinator.query;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.core.LanguageVersion;
import io.kelvin.core.Query;
import io.kelvin.core.QueryParser;
import io.kelvin.protocol.FeatureLevels;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LanguageVersionsTest {
  private static final int EARLIER_LEVEL = FeatureLevels.TILE_FORMAT_4;

  private static Query createQuery(String where, String aggregateWhere) {
    return QueryParser.parse(
        """
        {"dataset": "d", "bbox": [0, 0, 1, 1], "grid": {"resolution": 1}, "where": "%s",
         "aggregates": {"n": {"op": "count", "where": "%s"}}}
        """
            .formatted(where, aggregateWhere));
  }

  @Test
  void mixedClusterGetsTheEarlierVersion() {
    Query query = createQuery("~(a > 1) & True", "True");
    assertEquals(LanguageVersion.V2, LanguageVersions.selectVersion(query, EARLIER_LEVEL));
  }

  @ParameterizedTest
  @CsvSource({"~((a > 1) & True),a", "a,~((a > 1) | False)"})
  void changedMeaningNeedsTheFeatureLevel(String where, String aggregateWhere) {
    Query query = createQuery(where, aggregateWhere);
    KelvinException failure =
        assertThrows(
            KelvinException.class, () -> LanguageVersions.selectVersion(query, EARLIER_LEVEL));
    assertEquals(ErrorCode.CONFLICT, failure.getCode());
    assertEquals(LanguageVersion.V3, LanguageVersions.selectVersion(query, FeatureLevels.LATEST));
  }
}
