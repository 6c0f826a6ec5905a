package io.kelvin.cli.ingest;

import io.kelvin.cli.console.Arguments;
import io.kelvin.ingest.IngestOptions;
import io.kelvin.ingest.source.Instants;
import io.kelvin.sources.SourceEntry;
import io.kelvin.sources.StagingDirectory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The options of an ingest command that concern its sources.
 *
 * @param units the new units, by variable name
 * @param maxSourceBytes what one source may take below {@code stagingRoot}
 */
public record SourceOptions(
    FileOpener opener,
    GroupedNames groupedNames,
    Map<String, String> units,
    @Nullable NameTimePattern timePattern,
    SceneJoiner scenes,
    Shard shard,
    boolean skipsUnchanged,
    StagingRoot stagingRoot,
    long maxSourceBytes) {

  StagingDirectory createStaging(String location) {
    return new StagingDirectory(stagingRoot.getDirectory(), location, maxSourceBytes);
  }

  /** Returns the opener for {@code entry}, whose statements count where no flag overrides them. */
  FileOpener createOpener(SourceEntry entry) {
    String time =
        timePattern == null
            ? entry.time()
            : timePattern.findTime(entry.file().getName()).toString();
    if (time != null && Instants.parse(time).isEmpty()) {
      throw Arguments.createError("the time '" + time + "' is no ISO 8601 instant");
    }
    Map<String, List<Double>> fillValues = new HashMap<>();
    Map<String, IngestOptions.Scale> scales = new HashMap<>();
    for (int index = 0; index < entry.bands().size(); index++) {
      SourceEntry.Band band = entry.bands().get(index);
      String key = entry.bands().size() == 1 ? IngestOptions.ALL_VARIABLES : "band_" + (index + 1);
      if (band.nodata() != null) {
        fillValues.put(key, List.of(band.nodata()));
      }
      if (band.scale() != null) {
        scales.put(key, new IngestOptions.Scale(band.scale(), band.offset()));
      }
    }
    return opener.withDefaultFlags(
        new IngestOptions(null, null, time, List.of(), fillValues, Map.of(), scales, false));
  }
}
