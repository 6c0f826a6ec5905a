package io.kelvin.cli.ingest;

import io.kelvin.cli.console.Arguments;
import io.kelvin.core.TileMetadata;
import io.kelvin.format.PackedColumn;
import io.kelvin.format.TileData;
import io.kelvin.ingest.FileLabel;
import io.kelvin.ingest.IngestOptions;
import io.kelvin.ingest.TileSource;
import io.kelvin.ingest.layout.Layout;
import io.kelvin.ingest.layout.Statements;
import io.kelvin.sources.LocalFile;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;

/** The local GeoTIFFs that make one tile, with one variable each. */
record Scene(List<Member> members) {
  private static final String FILE_VARIABLE_NAME = "band_1";

  record Member(String name, SceneProduct.Band band, Source source) {}

  Optional<String> fetchRevision() {
    Optional<String> combined = Optional.of("scene");
    for (Member member : members) {
      Optional<String> own = SourceRevisions.fetchImageRevision(member.source);
      combined = combined.flatMap(text -> own.map(added -> text + " " + member.name + "=" + added));
    }
    return combined;
  }

  /** See {@link TileInput#readData}. Of {@code opener}, only the time and the footprints count. */
  TileContent readData(FileOpener opener, LongConsumer reserveHeap, Consumer<String> warnings) {
    Member firstMember = members.getFirst();
    try (TileSource first = openMember(opener, firstMember, opener.storesFootprints())) {
      first.getDescription().warnings().forEach(warnings);
      // A later band's coordinates are computed, compared with the first's, and discarded.
      long bandBytes = Float.BYTES * first.getDescription().readingCount();
      reserveHeap.accept(
          Math.min(2, members.size()) * first.getDescription().estimatedHeapBytes()
              + members.size() * bandBytes);
      TileData grid = first.read(warnings);
      TileMetadata metadata = first.readMetadata(grid);
      List<PackedColumn> variables = new ArrayList<>(renameVariables(grid, firstMember));
      for (Member member : members.subList(1, members.size())) {
        variables.addAll(readBand(opener, member, grid, warnings));
      }
      Set<String> flagNames =
          members.stream()
              .filter(member -> member.band.scale() == null)
              .map(Member::name)
              .collect(Collectors.toSet());
      return new TileContent(
          new TileData(grid.shape(), grid.lat(), grid.lon(), grid.time(), variables),
          new TileMetadata(
              Map.of(), flagNames, metadata.coordinateHashes(), Set.of(), metadata.sample()));
    }
  }

  private List<PackedColumn> readBand(
      FileOpener opener, Member member, TileData grid, Consumer<String> warnings) {
    try (TileSource file = openMember(opener, member, false)) {
      TileData data = file.read(warnings);
      if (!data.shape().equals(grid.shape())
          || !Objects.deepEquals(data.lat().values(), grid.lat().values())
          || !Objects.deepEquals(data.lon().values(), grid.lon().values())) {
        throw Arguments.createError(
            "%s has other pixel positions than %s"
                .formatted(member.source.getLocation(), members.getFirst().source.getLocation()));
      }
      return renameVariables(data, member);
    }
  }

  private static TileSource openMember(FileOpener opener, Member member, boolean storesFootprints) {
    SceneProduct.Band band = member.band;
    IngestOptions stated = opener.flags().options();
    IngestOptions options =
        IngestOptions.DEFAULTS
            .withTime(stated.time() != null ? stated.time() : opener.statements().time())
            .withVariables(List.of(FILE_VARIABLE_NAME))
            .withAssumedCompleteness(stated.assumesComplete());
    IngestOptions.Scale scale = band.scale();
    var packing =
        new Statements.Band(
            scale == null ? null : scale.factor(),
            scale == null ? null : scale.offset(),
            List.of(band.fillValue()),
            band.dataType(),
            true,
            true,
            "");
    // GDAL's copy of a scaling must not apply to flags, and the product's replaces it otherwise.
    Layout layout = Layout.fromOptions(options).withCopiedScaling("ignore");
    String location = member.source.getLocation();
    return new FileOpener(
            layout,
            Layout.EMPTY,
            Statements.ofProduct(packing),
            null,
            false,
            storesFootprints,
            opener.commandWords())
        .openFile(((LocalFile) member.source.getFile()).path(), new FileLabel(location, location));
  }

  private static List<PackedColumn> renameVariables(TileData data, Member member) {
    return data.variables().stream()
        .map(
            column ->
                column.name().equals(FILE_VARIABLE_NAME)
                    ? new PackedColumn(
                        member.name,
                        member.band.units(),
                        column.type(),
                        column.values(),
                        column.strides(),
                        column.packing())
                    : column)
        .toList();
  }
}
