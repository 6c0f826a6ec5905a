package io.kelvin.ingest;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.core.TileMetadata;
import io.kelvin.format.TileData;
import io.kelvin.ingest.cf.CfTilePlan;
import io.kelvin.ingest.cf.LayoutResolver;
import io.kelvin.ingest.footprint.FootprintPlan;
import io.kelvin.ingest.geotiff.GeoTiffPlan;
import io.kelvin.ingest.hdf5.Hdf5Reader;
import io.kelvin.ingest.layout.FileTraits;
import io.kelvin.ingest.layout.Layout;
import io.kelvin.ingest.layout.LayoutRequest;
import io.kelvin.ingest.layout.Resolution;
import io.kelvin.ingest.netcdf3.ClassicReader;
import io.kelvin.ingest.source.Container;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.InputFile;
import io.kelvin.ingest.source.TilePlan;
import io.kelvin.ingest.source.TripolarFold;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.BufferOverflowException;
import java.nio.BufferUnderflowException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** An open file whose metadata has been parsed. One thread at a time may use it. */
public final class TileSource implements AutoCloseable {
  /** The share of the heap that one file may take; the rest is for encoding it. */
  private static final double MAX_HEAP_FRACTION = 0.7;

  private final String name;
  private final InputFile file;
  private final TilePlan plan;
  private final Resolution resolution;

  private record ResolvedPlan(TilePlan plan, Resolution resolution) {}

  private TileSource(String name, InputFile file, ResolvedPlan resolved) {
    this.name = name;
    this.file = file;
    plan = resolved.plan();
    resolution = resolved.resolution();
  }

  static TileSource open(Path path, String name, LayoutRequest request) {
    InputFile file = translateFailures(name, () -> openFile(path));
    try {
      return new TileSource(
          name, file, translateFailures(name, () -> createPlan(file, path, request)));
    } catch (RuntimeException e) {
      file.close();
      throw e;
    }
  }

  /** Returns the source whose tile also has its readings' corners. It replaces this one. */
  public TileSource addFootprints() {
    try {
      TilePlan extended = translateFailures(name, () -> new FootprintPlan(plan));
      return new TileSource(name, file, new ResolvedPlan(extended, resolution));
    } catch (RuntimeException e) {
      file.close();
      throw e;
    }
  }

  public FileDescription getDescription() {
    return plan.getDescription();
  }

  /** Returns the layout that the file is read by, with its granule key expanded. */
  public Layout getLayout() {
    return resolution.layout();
  }

  /** Returns the sources of the layout, in order of precedence. */
  public List<String> getLayoutSources() {
    return resolution.sources();
  }

  /** See {@link Resolution#layoutToSave}. */
  public Layout getLayoutToSave() {
    return resolution.layoutToSave();
  }

  public TileData read() {
    return read(_ -> {});
  }

  /**
   * Decodes the coordinates and variables, unless they would not fit in the heap.
   *
   * @param warnings receives those that depend on the values, unlike the description's
   */
  public TileData read(Consumer<String> warnings) {
    return translateFailures(
        name,
        () -> {
          long neededBytes = getDescription().estimatedHeapBytes();
          long availableBytes = (long) (Runtime.getRuntime().maxMemory() * MAX_HEAP_FRACTION);
          if (neededBytes > availableBytes) {
            throw Failures.createTooLarge(
                "reading needs %d MiB of heap, but %d MiB are available; select fewer --variables or split the file"
                    .formatted(neededBytes >> 20, availableBytes >> 20));
          }
          TileData data = TripolarFold.removeRepetitions(plan.read(), warnings);
          file.checkUnchanged();
          checkCoordinates(data);
          return data;
        });
  }

  /** Throws if {@code data} has readings, and one of its coordinates is valid in none of them. */
  private void checkCoordinates(TileData data) {
    if (data.shape().getReadingCount() == 0) {
      return;
    }
    String problem = null;
    if (!data.lat().hasValue(lat -> Math.abs(lat) <= 90)) {
      problem =
          "position: every latitude (%s) is missing, or outside its valid range or -90 to 90"
              .formatted(getDescription().latitude());
    } else if (!data.lon().hasValue(lon -> lon >= -180 && lon <= 360)) {
      problem =
          "position: every longitude (%s) is missing, or outside its valid range or -720 to 720"
              .formatted(getDescription().longitude());
    } else if (!data.time().hasValue(millis -> !Double.isNaN(millis))) {
      problem =
          "time: every value of %s is missing, or outside its valid range or the years 0 to 9999"
              .formatted(getDescription().time());
    }
    if (problem != null) {
      throw Failures.createInvalid(
          "no reading has a valid %s; --scale, --valid-range and --time replace wrong declarations"
              .formatted(problem));
    }
  }

  /** Reads what the file states about {@code data}, the result of {@link #read}. */
  public TileMetadata readMetadata(TileData data) {
    return translateFailures(
        name,
        () -> {
          TileMetadata metadata = plan.readMetadata(data);
          file.checkUnchanged();
          return metadata;
        });
  }

  /** See {@link TilePlan#findUnlabelledVariables}. */
  public List<String> findUnlabelledVariables(Set<String> componentNames) {
    return translateFailures(name, () -> plan.findUnlabelledVariables(componentNames));
  }

  @Override
  public void close() {
    file.close();
  }

  private static InputFile openFile(Path path) {
    if (!Files.isRegularFile(path)) {
      throw Failures.createInvalid(Files.exists(path) ? "not a regular file" : "no such file");
    }
    try {
      return new InputFile(path);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static ResolvedPlan createPlan(InputFile file, Path path, LayoutRequest request) {
    IngestOptions options = request.options().options();
    if (!options.assumesComplete()) {
      file.checkNoWriter();
      Hdf5Reader.checkClosed(file);
    }
    String magic =
        StandardCharsets.ISO_8859_1
            .decode(file.readMetadata(0, Math.min(file.getSize(), 16)))
            .toString();
    if (GeoTiffPlan.hasTiffSignature(file)) {
      return createGeoTiffPlan(file, path, request);
    }
    Container container =
        magic.startsWith("CDF")
            ? ClassicReader.parse(file, options.assumesComplete())
            : Hdf5Reader.parse(file)
                .orElseThrow(() -> Failures.createInvalid(describeUnsupported(magic)));
    String fileName = String.valueOf(path.getFileName());
    Resolution resolution = new LayoutResolver(container, fileName, request).resolve();
    return new ResolvedPlan(
        new CfTilePlan(container, fileName, resolution.layout(), request), resolution);
  }

  private static ResolvedPlan createGeoTiffPlan(InputFile file, Path path, LayoutRequest request) {
    FileTraits traits =
        new FileTraits(Layout.GEOTIFF, String.valueOf(path.getFileName()), List.of(), List.of());
    Layout profile = LayoutRequest.findProfileLayout(traits, _ -> true);
    Function<Layout, ResolvedPlan> planner =
        saved -> {
          // A new scale was not chosen against the statements that the saved one replaces.
          boolean hasNewScale = !request.options().options().scales().isEmpty();
          Layout stated =
              request.mergeLayers(
                  hasNewScale ? GeoTiffPlan.removeSourceOverrides(saved) : saved,
                  VariableKeys.LITERAL);
          Layout layout = stated.withDefaults(profile);
          TilePlan plan = new GeoTiffPlan(file, path, layout, saved, request);
          return new ResolvedPlan(
              plan,
              Resolution.create(layout, stated, Layout.GEOTIFF, plan.getAlternatives())
                  .withSources(request.listSources(saved, traits, _ -> true)));
        };
    for (Layout saved : request.findSavedLayouts(traits)) {
      ResolvedPlan resolved;
      try {
        resolved = planner.apply(saved);
      } catch (KelvinException _) {
        continue; // The layout is for other files. A fault of this file recurs without it.
      }
      if (((GeoTiffPlan) resolved.plan()).isSettledBy(saved)) {
        request.checkFillValuesAreReplaceable(saved, VariableKeys.LITERAL);
        return resolved;
      }
    }
    ResolvedPlan resolved = planner.apply(Layout.EMPTY);
    for (Layout saved : request.findSavedLayouts(traits)) {
      ((GeoTiffPlan) resolved.plan()).checkNoPackingIsLost(saved, request);
    }
    return resolved;
  }

  private static String describeUnsupported(String magic) {
    if (magic.isEmpty()) {
      return "file is empty";
    } else if (magic.startsWith("\016\003\023\001")) {
      return "HDF4 is not supported; convert the file with h4toh5 or gdal_translate";
    } else if (magic.startsWith("GRIB")) {
      return "GRIB is not supported; convert the file to NetCDF";
    } else if (Stream.of("\037\213", "BZh", "PK\003\004").anyMatch(magic::startsWith)) {
      return "file is a gzip, bzip2 or zip archive; decompress it first, or ingest it under a name that ends in .gz, .bz2 or .zip";
    } else if (magic.startsWith("version https")) {
      return "file is a Git LFS pointer; fetch its content with `git lfs pull`";
    } else if (magic.stripLeading().startsWith("<")) {
      return "file is HTML or XML, as a failed download may leave";
    }
    return "unsupported format: expected NetCDF, HDF5 or GeoTIFF";
  }

  /** Names the file in every failure. The parsers rely on bounds checks to detect bad fields. */
  private static <T> T translateFailures(String name, Supplier<T> action) {
    try {
      return action.get();
    } catch (KelvinException e) {
      throw Failures.addContext(name, e);
    } catch (UncheckedIOException e) {
      throw new KelvinException(
          ErrorCode.INVALID_INPUT, name + ": cannot read file: " + e.getCause(), e);
    } catch (BufferUnderflowException
        | BufferOverflowException
        | IndexOutOfBoundsException
        | IllegalArgumentException
        | ArithmeticException e) {
      throw new KelvinException(
          ErrorCode.INVALID_INPUT,
          name + ": file is corrupt: a field is out of range (" + e + ")",
          e);
    }
  }
}
