package io.kelvin.protocol;

import io.kelvin.core.DatasetStats;
import io.kelvin.core.VariableStats;
import io.kelvin.protocol.proto.QuerySpec;
import io.kelvin.protocol.proto.VariableInfo;
import java.util.Map;
import java.util.TreeMap;

/** Converts value statistics to and from their messages. */
public final class StatsMessages {
  private StatsMessages() {}

  public static VariableInfo toMessage(VariableStats stats) {
    return VariableInfo.newBuilder()
        .setName(stats.name())
        .setUnits(stats.units())
        .setMin(stats.min())
        .setMax(stats.max())
        .setLowestBitExponent(stats.lowestBitExponent())
        .setIsFloat32(stats.isFloat32())
        .setStoredBytes(stats.storedBytes())
        .build();
  }

  public static VariableStats fromMessage(VariableInfo info) {
    return new VariableStats(
        info.getName(),
        info.getUnits(),
        info.getMin(),
        info.getMax(),
        info.getLowestBitExponent(),
        info.getIsFloat32(),
        info.getStoredBytes());
  }

  public static DatasetStats getDatasetStats(QuerySpec spec) {
    Map<String, VariableStats> variables = new TreeMap<>();
    spec.getVariablesList().forEach(info -> variables.put(info.getName(), fromMessage(info)));
    return new DatasetStats(spec.getDatasetReadingCount(), variables);
  }
}
