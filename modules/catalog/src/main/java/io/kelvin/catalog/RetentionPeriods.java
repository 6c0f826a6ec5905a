package io.kelvin.catalog;

import io.kelvin.protocol.proto.Retention;
import io.kelvin.protocol.proto.RetentionPeriod;

/** The rule by which the command {@code update_retention} changes the catalog's periods. */
public final class RetentionPeriods {
  private RetentionPeriods() {}

  public static Retention applyUpdate(Retention current, Retention update) {
    Retention.Builder result = current.toBuilder();
    if (update.hasSnapshots()) {
      result.setSnapshots(selectPeriod(current.getSnapshots(), update.getSnapshots()));
    }
    if (update.hasResults()) {
      result.setResults(selectPeriod(current.getResults(), update.getResults()));
    }
    return result.build();
  }

  private static RetentionPeriod selectPeriod(RetentionPeriod current, RetentionPeriod update) {
    boolean isExtension = !current.getIsSetByAdmin() && update.getMillis() > current.getMillis();
    return update.getIsSetByAdmin() || isExtension ? update : current;
  }
}
