package io.kelvin.ingest.footprint;

import io.kelvin.core.FootprintColumns;
import io.kelvin.core.TileMetadata;
import io.kelvin.format.PackedColumn;
import io.kelvin.format.PackedType;
import io.kelvin.format.Packing;
import io.kelvin.format.TileData;
import io.kelvin.ingest.FileDescription;
import io.kelvin.ingest.source.CellBoundaries;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.TilePlan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Adds the {@link FootprintColumns} to the tile of another plan. */
public final class FootprintPlan implements TilePlan {
  /** The decoded coordinates, and the offsets of the corners. */
  private static final int HEAP_BYTES_PER_READING =
      2 * (Double.BYTES + FootprintColumns.CORNER_COUNT * Integer.BYTES);

  /** Coordinates that are all multiples of this, as on a grid of 1/4 degree, were not rounded. */
  private static final double MIN_EXACT_STEP_DEGREES = 0x1p-12;

  private final TilePlan plan;
  private final @Nullable CellBoundaries boundaries;

  public FootprintPlan(TilePlan plan) {
    this.plan = plan;
    boundaries = plan.findBoundaries().orElse(null);
    FileDescription description = plan.getDescription();
    if (boundaries == null
        && description.layout().equals("points")
        && description.readingCount() > 0) {
      throw Failures.createInvalid(
          "--footprints needs a swath, a grid, or variables that the bounds attributes of %s and %s name, but the file has points without bounds"
              .formatted(description.latitude(), description.longitude()));
    }
  }

  @Override
  public FileDescription getDescription() {
    FileDescription description = plan.getDescription();
    List<FileDescription.Variable> variables = new ArrayList<>(description.variables());
    variables.add(
        new FileDescription.Variable(
            FootprintColumns.PREFIX + "*",
            boundaries == null ? "neighbouring readings" : boundaries.getDescription(),
            "int32",
            "degree"));
    return new FileDescription(
        description.format(),
        description.layout(),
        description.shape(),
        description.readingCount(),
        description.latitude(),
        description.longitude(),
        description.time(),
        variables,
        description.skipped(),
        description.warnings(),
        description.estimatedHeapBytes()
            + (boundaries == null ? 0 : boundaries.estimateHeapBytes())
            + (description.layout().equals("grid")
                    && (boundaries == null || !boundaries.allowsEstimates())
                ? 0
                : HEAP_BYTES_PER_READING * description.readingCount()));
  }

  @Override
  public TileData read() {
    TileData tile = plan.read();
    List<PackedColumn> latBoundaries = boundaries == null ? List.of() : boundaries.readLatitudes();
    List<PackedColumn> lonBoundaries = boundaries == null ? List.of() : boundaries.readLongitudes();
    Footprints footprints =
        GridFootprints.isApplicable(tile, latBoundaries, lonBoundaries)
            ? GridFootprints.computeFootprints(tile, latBoundaries, lonBoundaries)
            : new SwathFootprints(
                    tile,
                    latBoundaries,
                    lonBoundaries,
                    boundaries != null && boundaries.allowsEstimates())
                .computeFootprints();
    if (footprints.chords().getCount() == 0 && hasPositions(tile)) {
      throw Failures.createInvalid(
          "--footprints found no reading whose corners, from %s, are valid and within %d degrees of it"
              .formatted(
                  getDescription().variables().getLast().path(), Footprints.MAX_RADIUS_DEGREES));
    }
    List<PackedColumn> variables = new ArrayList<>(tile.variables());
    variables.addAll(footprints.createColumns());
    return new TileData(
        tile.shape(),
        narrowToFloat32(tile.lat()),
        narrowToFloat32(tile.lon()),
        tile.time(),
        variables);
  }

  /**
   * Returns rounded float32 values that were widened to float64 in their original type, from which
   * a query takes their precision. No value changes.
   */
  private static PackedColumn narrowToFloat32(PackedColumn coordinate) {
    if (coordinate.type() != PackedType.FLOAT64) {
      return coordinate;
    }
    double[] values = coordinate.decodeValues();
    if (Arrays.stream(values).anyMatch(value -> Double.compare((float) value, value) != 0)
        || Arrays.stream(values).noneMatch(value -> Math.abs(value % MIN_EXACT_STEP_DEGREES) > 0)) {
      return coordinate;
    }
    float[] narrowed = new float[values.length];
    for (int index = 0; index < values.length; index++) {
      narrowed[index] = (float) values[index];
    }
    return new PackedColumn(
        coordinate.name(),
        coordinate.units(),
        PackedType.FLOAT32,
        narrowed,
        coordinate.strides(),
        Packing.IDENTITY);
  }

  @Override
  public TileMetadata readMetadata(TileData data) {
    List<PackedColumn> fileVariables =
        data.variables().stream()
            .filter(column -> !FootprintColumns.NAMES.contains(column.name()))
            .toList();
    return plan.readMetadata(
        new TileData(data.shape(), data.lat(), data.lon(), data.time(), fileVariables));
  }

  @Override
  public List<String> findUnlabelledVariables(Set<String> componentNames) {
    return plan.findUnlabelledVariables(componentNames);
  }

  private static boolean hasPositions(TileData tile) {
    return tile.shape().getReadingCount() > 0
        && Arrays.stream(tile.lat().decodeValues()).anyMatch(Footprints::isValidLatitude);
  }
}
