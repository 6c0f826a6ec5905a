package io.kelvin.cli.ingest;

import io.kelvin.cli.console.Arguments;
import io.kelvin.ingest.layout.Statements;
import io.kelvin.ingest.source.Instants;
import io.kelvin.sources.SourceEntry;
import io.kelvin.sources.StagingDirectory;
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

  FileOpener createOpener(SourceEntry entry) {
    String nameTime =
        timePattern == null ? null : timePattern.findTime(entry.file().getName()).toString();
    String time = entry.time();
    if (nameTime == null && time != null && Instants.parse(time).isEmpty()) {
      throw Arguments.createError("the time '" + time + "' is no ISO 8601 instant");
    }
    SourceEntry.StacAsset asset = entry.asset();
    return opener.withSource(
        nameTime, asset == null ? Statements.ofManifest(time) : convertAsset(time, asset));
  }

  private static Statements convertAsset(@Nullable String time, SourceEntry.StacAsset asset) {
    return new Statements(
        Statements.Origin.STAC,
        time,
        asset.bands().stream().map(SourceOptions::convertBand).toList(),
        asset.collectionFailure(),
        asset.isCollectionUnavailable(),
        List.of("--stac=" + asset.itemLocation(), "--asset=" + asset.key()),
        asset.bandNames(),
        asset.itemBandCount(),
        asset.unmatchedBands().stream()
            .map(
                bands ->
                    new Statements.UnmatchedBands(
                        bands.startIndex(),
                        bands.endIndex(),
                        bands.reason(),
                        convertBand(bands.band()),
                        bands.mayHaveOtherScaling(),
                        bands.possibleFillValues()))
            .toList());
  }

  private static Statements.Band convertBand(SourceEntry.Band band) {
    return new Statements.Band(
        band.scale(),
        band.offset(),
        band.nodataValues(),
        band.dataType(),
        band.isScaledByCollection(),
        band.isFillFromCollection(),
        band.units());
  }
}
