package io.kelvin.ingest.geotiff;

import io.kelvin.core.KelvinException;
import io.kelvin.core.TileMetadata;
import io.kelvin.core.crs.Datum;
import io.kelvin.format.PackedColumn;
import io.kelvin.format.PackedType;
import io.kelvin.format.Packing;
import io.kelvin.format.PositionSampler;
import io.kelvin.format.Shape;
import io.kelvin.format.Strides;
import io.kelvin.format.TileData;
import io.kelvin.ingest.FileDescription;
import io.kelvin.ingest.FileDescription.Skipped;
import io.kelvin.ingest.IngestOptions;
import io.kelvin.ingest.VariableKeys;
import io.kelvin.ingest.cf.FileConventions;
import io.kelvin.ingest.cf.PackingAttributes;
import io.kelvin.ingest.layout.Candidate;
import io.kelvin.ingest.layout.Layout;
import io.kelvin.ingest.layout.LayoutRequest;
import io.kelvin.ingest.layout.Statements;
import io.kelvin.ingest.projection.GeographicShift;
import io.kelvin.ingest.projection.MapProjection;
import io.kelvin.ingest.projection.PixelCorners;
import io.kelvin.ingest.source.CellBoundaries;
import io.kelvin.ingest.source.CopiedScaling;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.FileTime;
import io.kelvin.ingest.source.GdalSeries;
import io.kelvin.ingest.source.InputFile;
import io.kelvin.ingest.source.LatitudeAxis;
import io.kelvin.ingest.source.NumericArray;
import io.kelvin.ingest.source.Overrides;
import io.kelvin.ingest.source.PlatformAttributes;
import io.kelvin.ingest.source.TilePlan;
import io.kelvin.ingest.source.UnwrittenElements;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A GeoTIFF's full-resolution image as a tile: one reading at the centre of each pixel. */
public final class GeoTiffPlan implements TilePlan {
  private record Band(int index, String name, String units, Packing packing) {}

  private record Plane(NumericArray array, BitSet omitted) {}

  private final @Nullable String granuleKey;
  private final List<String> statedNames;
  private final TiffRaster raster;
  private final PixelMasks masks;
  private final PixelTransform transform;
  private final @Nullable MapProjection projection;
  private final GdalMetadata metadata;
  private final StatedPacking statedPacking;
  private final FileTime time;
  private final boolean hasSourceTime;
  private final List<Band> bands = new ArrayList<>();
  private final SequencedMap<Band, CopiedScaling> unsettledScalings = new LinkedHashMap<>();
  private final Set<String> alternatives = new TreeSet<>();

  /** The alternatives that arise only from the scales of the flags and the layout file. */
  private final Set<String> flagAlternatives = new TreeSet<>();

  private final List<Skipped> skipped = new ArrayList<>();
  private final Set<String> warnings = new LinkedHashSet<>();

  /** {@code saved} is the saved layout that {@code layout} includes, or the empty one. */
  public GeoTiffPlan(
      InputFile file, Path path, Layout layout, Layout saved, LayoutRequest request) {
    IngestOptions options = layout.options();
    granuleKey = layout.granuleKey();
    statedNames = request.statements().bandNames();
    if (options.lat() != null || options.lon() != null) {
      throw Failures.createInvalid(
          "--lat and --lon do not apply to GeoTIFF, whose tags give the coordinates");
    }
    List<TiffDirectory> directories = TiffDirectory.readAll(file);
    List<TiffDirectory> images =
        directories.stream().filter(image -> !image.isOverview() && !image.isMask()).toList();
    if (images.isEmpty()) {
      throw Failures.createInvalid("the TIFF file has no full-resolution image");
    } else if (images.size() > 1) {
      warnings.add("only the first of the file's " + images.size() + " images is ingested");
    }
    TiffDirectory image = images.getFirst();
    raster = new TiffRaster(image);
    if (!options.assumesComplete()) {
      TiffRaster.checkFinished(directories);
    }
    Sidecars sidecars = new Sidecars(path);
    AuxiliaryXml auxiliaryXml =
        sidecars
            .findAuxiliaryXml()
            .map(xmlPath -> Sidecars.parseText(xmlPath, AuxiliaryXml::parse))
            .orElse(AuxiliaryXml.EMPTY);
    GeoKeys keys = new GeoKeys(image);
    transform = PixelTransform.parse(image, keys.isPixelPoint(), auxiliaryXml, sidecars);
    boolean hasSidecarSystem = !auxiliaryXml.coordinateSystem().isEmpty();
    projection =
        (hasSidecarSystem ? auxiliaryXml.createProjection() : keys.createProjection())
            .or(
                () ->
                    findDatumShift(
                        hasSidecarSystem ? auxiliaryXml.readDatum() : keys.readGeographicDatum()))
            .orElse(null);
    metadata = new GdalMetadata(image, auxiliaryXml);
    masks = new PixelMasks(directories, image, raster, metadata, sidecars);
    statedPacking = new StatedPacking(request, metadata, raster.type, raster.bandCount);
    selectBands(layout, saved, request);
    String sourceTime = findSourceTime(layout, request);
    hasSourceTime = sourceTime != null;
    layout = hasSourceTime ? layout.withOptions(options.withTime(sourceTime)) : layout;
    RasterTime times =
        new RasterTime(
            image,
            metadata,
            raster.bandCount,
            bands.stream().map(Band::index).toList(),
            String.valueOf(path.getFileName()),
            layout);
    time = times.resolveTime(warnings::add);
    times.checkCalendar(request);
    checkAmbiguities(times, layout, request);
    alternatives.addAll(times.listAlternatives(time));
    if (directories.stream().anyMatch(TiffDirectory::isOverview)) {
      skipped.add(new Skipped("overviews", "they repeat the image at lower resolutions"));
    }
  }

  /** A STAC item's one time cannot be that of bands which state different times. */
  private @Nullable String findSourceTime(Layout layout, LayoutRequest request) {
    String sourceTime = request.findSourceTime(Layout.GEOTIFF);
    return sourceTime != null
            && request.statements().origin() == Statements.Origin.STAC
            && hasSeveralBandTimes(layout)
        ? null
        : sourceTime;
  }

  private boolean hasSeveralBandTimes(Layout layout) {
    BandTimes times = new BandTimes(metadata, raster.bandCount, layout.calendar());
    try {
      return IntStream.range(0, raster.bandCount).mapToObj(times::findTime).distinct().count() > 1;
    } catch (KelvinException _) {
      return false; // The bands' items are unusable, and the source's time replaces them.
    }
  }

  private Optional<GeographicShift> findDatumShift(Datum datum) {
    return GeographicShift.create(datum)
        .filter(
            shift ->
                shift.isSignificant(
                    raster.rowCount, raster.columnCount, this::getLongitude, this::getLatitude));
  }

  private double getLongitude(int row, int column) {
    return wrapLongitude(transform.getX(row, column));
  }

  private double getLatitude(int row, int column) {
    return LatitudeAxis.clampToPole(transform.getY(row, column));
  }

  /** Throws, with a candidate for each interpretation, unless {@code layout} settles them all. */
  private void checkAmbiguities(RasterTime times, Layout layout, LayoutRequest request) {
    List<String> problems = new ArrayList<>();
    List<Candidate> candidates = List.of();
    if (!unsettledScalings.isEmpty()) {
      Band band = unsettledScalings.firstEntry().getKey();
      CopiedScaling scaling = unsettledScalings.firstEntry().getValue();
      problems.add(scaling.describeProblem(band.name));
      candidates = scaling.listCandidates(band.name, readStoredValues(band));
    }
    Optional<String> timeProblem =
        layout.options().time() == null ? times.findAmbiguity(time) : Optional.empty();
    if (timeProblem.isPresent()) {
      problems.add(timeProblem.get());
      List<Candidate> starts = GdalSeries.listStartCandidates(time, metadata.getFileAttributes());
      candidates =
          candidates.isEmpty()
              ? starts
              : candidates.stream()
                  .flatMap(
                      scaled ->
                          starts.stream()
                              .map(
                                  start ->
                                      new Candidate(
                                          scaled.layout().withDefaults(start.layout()),
                                          scaled.effect() + "; " + start.effect())))
                  .toList();
    }
    if (!problems.isEmpty()) {
      throw request.createRefusal(String.join("; ", problems), candidates);
    }
  }

  /** Returns the values of {@code band}, or none if it is too large to decode for a message. */
  private double[] readStoredValues(Band band) {
    if (raster.getPlaneLength() > CopiedScaling.MAX_DESCRIBED_VALUE_COUNT) {
      return new double[0];
    }
    PackedColumn column = readBands(List.of(band)).getFirst();
    double[] values = column.decodeValues();
    Strides strides = column.strides();
    return IntStream.range(0, raster.rowCount * raster.columnCount)
        .mapToDouble(pixel -> values[strides.offset() + pixel * strides.column()])
        .toArray();
  }

  private void selectBands(Layout layout, Layout saved, LayoutRequest request) {
    IngestOptions options = layout.options();
    List<String> names =
        IntStream.rangeClosed(1, raster.bandCount).mapToObj(number -> "band_" + number).toList();
    options.variables().forEach(name -> checkBandName("--variables", name, names));
    Overrides overrides = new Overrides(options, (flag, name) -> checkBandName(flag, name, names));
    Overrides flags = new Overrides(request.options().options(), (_, name) -> name);
    // Such a scale was chosen against no statement, and release 0.6.0 may have copied it from one.
    boolean isSavedScaleDefault =
        request.options().options().scales().isEmpty()
            && removeSourceOverrides(saved).equals(saved);
    for (int index = 0; index < names.size(); index++) {
      String name = names.get(index);
      if (options.variables().isEmpty() || options.variables().contains(name)) {
        IngestOptions.Scale scale = overrides.findScale(name, false);
        boolean isStatedScaleFirst = false;
        if (scale != null) {
          Set<String> target =
              flags.findScale(name, false) == null ? alternatives : flagAlternatives;
          findReplacedScaling(index).ifPresent(target::add);
          Optional<String> statement = statedPacking.findReplacedScaling(index, scale);
          if (statement.isPresent() && isSavedScaleDefault) {
            isStatedScaleFirst = !statedPacking.isChosenByName(index);
            warnings.add(
                "the saved layout's %s for %s differ from the %s; the %s apply; give --scale with --save-layout to choose"
                    .formatted(
                        StatedPacking.formatScale(scale),
                        name,
                        statement.get(),
                        isStatedScaleFirst ? "source's" : "saved values"));
          } else {
            statement.ifPresent(target::add);
          }
        }
        if (!masks.isAlphaBand(index)) {
          Set<String> fillKeys = options.fillValues().keySet();
          boolean hasFill =
              fillKeys.contains(name) || fillKeys.contains(IngestOptions.ALL_VARIABLES);
          if (request.statements().isLookupFailureTransient()) {
            statedPacking.checkTransientFailure(
                index, flags.findScale(name, false) != null, warnings::add);
          } else {
            statedPacking.checkLookup(
                index, scale != null && !isStatedScaleFirst, hasFill, warnings::add);
          }
          statedPacking.checkMatch(index, name, scale != null, hasFill);
        }
        IngestOptions stated =
            statedPacking.createLayer(index, name, scale != null && !isStatedScaleFirst);
        IngestOptions merged =
            isStatedScaleFirst
                ? stated.withDefaults(options, VariableKeys.LITERAL)
                : options.withDefaults(stated, VariableKeys.LITERAL);
        bands.add(
            createBand(
                index, name, new Overrides(merged, (_, key) -> key), layout.copiedScaling()));
      } else {
        skipped.add(new Skipped(name, "it is not in --variables"));
      }
    }
  }

  private Band createBand(int index, String name, Overrides overrides, @Nullable String mode) {
    boolean hasStatedScale = overrides.findScale(name, false) != null;
    CopiedScaling copied =
        metadata.hasOwnScaling(index) ? null : ScalingItems.find(metadata, index).orElse(null);
    boolean isOpen = copied != null && !hasStatedScale && !masks.isAlphaBand(index);
    Map<String, Object> copiedAttributes =
        copied == null
            ? null
            : isOpen && CopiedScaling.APPLY.equals(mode) ? copied.toAttributes(name) : Map.of();
    Packing packing =
        new PackingAttributes(
                name,
                raster.type,
                metadata.getPackingAttributes(index, raster.type, copiedAttributes),
                FileConventions.NONE)
            .createPackings(metadata.getNodataValues(index, raster.type), overrides, false)
            .getFirst();
    Band band = new Band(index, name, metadata.getUnits(index), packing);
    if (copied != null && isOpen) {
      alternatives.add("copied_scaling");
      if (mode == null) {
        unsettledScalings.put(band, copied);
      }
    }
    return band;
  }

  /** The numbers of a saved --scale are not those of a file that states others. */
  private Optional<String> findReplacedScaling(int index) {
    if (metadata.hasOwnScaling(index)) {
      return Optional.of(metadata.formatOwnScaling(index));
    }
    return ScalingItems.find(metadata, index)
        .map(CopiedScaling::toString)
        .or(() -> Optional.of("floating_point").filter(_ -> raster.type.isFloatingPoint()));
  }

  /** Returns whether {@code saved}, which this plan applies, was saved for files like this one. */
  public boolean isSettledBy(Layout saved) {
    Layout required =
        removeSourceOverrides(saved)
            .withoutOverrides(text -> hasSourceTime && RasterTime.ALTERNATIVES.contains(text));
    return saved.overrides().containsAll(alternatives)
        && getAlternatives().containsAll(required.overrides());
  }

  /** Returns {@code layout} without the statements of sources that its scales replace. */
  public static Layout removeSourceOverrides(Layout layout) {
    return layout.withoutOverrides(text -> text.startsWith(StatedPacking.OVERRIDE_PREFIX));
  }

  /**
   * Throws if {@code saved}, a layout that does not apply to this file, has a fill value, a valid
   * range or a scale for one of its bands, and the options of {@code request} have none instead.
   */
  public void checkNoPackingIsLost(Layout saved, LayoutRequest request) {
    IngestOptions options = request.options().options();
    IngestOptions packing =
        request
            .removeReplacedFillValues(saved, VariableKeys.LITERAL)
            .options()
            .selectOmittedPacking(options, VariableKeys.LITERAL, key -> !findBands(key).isEmpty());
    Map<String, IngestOptions.Scale> scales = new HashMap<>(packing.scales());
    scales
        .keySet()
        .removeIf(
            key ->
                findBands(key).stream()
                    .allMatch(
                        band -> declaresScaling(band) || options.scales().containsKey(band.name)));
    if (packing.withScales(scales).hasPacking()) {
      throw request.createPackingRefusal(packing.withScales(scales));
    }
  }

  private List<Band> findBands(String key) {
    return bands.stream()
        .filter(band -> key.equals(IngestOptions.ALL_VARIABLES) || key.equals(band.name))
        .toList();
  }

  private boolean declaresScaling(Band band) {
    return metadata.hasOwnScaling(band.index)
        || ScalingItems.find(metadata, band.index).isPresent();
  }

  @Override
  public List<String> getAlternatives() {
    return Stream.concat(alternatives.stream(), flagAlternatives.stream()).distinct().toList();
  }

  private static String checkBandName(String flag, String name, List<String> names) {
    if (!names.contains(name)) {
      throw Failures.createInvalid(
          "%s %s is not a band of the file, which has %s"
              .formatted(flag, name, Failures.formatList(names)));
    }
    return name;
  }

  @Override
  public FileDescription getDescription() {
    String dataType = raster.type.name().toLowerCase(Locale.ROOT);
    String origin = "pixel centres in " + (projection == null ? "degrees" : projection);
    long pixelCount = (long) raster.rowCount * raster.columnCount;
    long planeCount =
        Stream.concat(bands.stream().map(Band::index), masks.getInputBands().stream())
            .map(raster::getPlaneIndex)
            .distinct()
            .count();
    double bytesPerSample = raster.type.getByteCount() + 1.0 / 8;
    // A masked band is copied out of its plane, and then widened to floating point.
    double maskedBytes =
        masks.isEmpty() && !raster.isSparse()
            ? 0
            : (bands.size() + 1.0)
                * pixelCount
                * (raster.type.isShortInteger() ? Float.BYTES : Double.BYTES);
    double coordinateBytes = isRegularGrid() ? 0 : 2.0 * Double.BYTES * pixelCount;
    return new FileDescription(
        "GeoTIFF",
        isRegularGrid() ? "grid" : "swath",
        List.of((long) raster.rowCount, (long) raster.columnCount),
        pixelCount,
        origin,
        origin,
        time.toString(),
        bands.stream()
            .map(band -> new FileDescription.Variable(band.name, band.name, dataType, band.units))
            .toList(),
        List.copyOf(skipped),
        List.copyOf(warnings),
        (long)
            (bytesPerSample * planeCount * raster.getPlaneLength()
                + maskedBytes
                + coordinateBytes
                + raster.getBufferBytes()));
  }

  @Override
  public TileData read() {
    Shape shape = Shape.ofRows(raster.rowCount, raster.columnCount);
    List<PackedColumn> variables = readBands(bands);
    if (isRegularGrid()) {
      double[] lats =
          IntStream.range(0, raster.rowCount).mapToDouble(row -> getLatitude(row, 0)).toArray();
      double[] lons =
          IntStream.range(0, raster.columnCount)
              .mapToDouble(column -> getLongitude(0, column))
              .toArray();
      return new TileData(
          shape,
          createCoordinate("lat", lats, Strides.PER_ROW),
          createCoordinate("lon", lons, Strides.PER_COLUMN),
          time.toColumn(),
          variables);
    }
    double[] lons = new double[shape.getReadingCount()];
    double[] lats = new double[shape.getReadingCount()];
    if (projection == null || projection instanceof GeographicShift) {
      MapProjection shift = projection == null ? (_, _, _, _) -> {} : projection;
      shift.locatePixels(raster.columnCount, this::getLongitude, this::getLatitude, lons, lats);
    } else {
      projection.locatePixels(raster.columnCount, transform::getX, transform::getY, lons, lats);
    }
    Strides dense = shape.getDenseStrides();
    return new TileData(
        shape,
        createCoordinate("lat", lats, dense),
        createCoordinate("lon", lons, dense),
        time.toColumn(),
        variables);
  }

  @Override
  public Optional<CellBoundaries> findBoundaries() {
    if (isRegularGrid()) {
      return Optional.empty();
    }
    PixelCorners.Raster edges =
        new PixelCorners.Raster(
            projection == null ? (_, _, _, _) -> {} : projection,
            raster.rowCount,
            raster.columnCount,
            (row, column) -> transform.getX(row - 0.5, column - 0.5),
            (row, column) -> transform.getY(row - 0.5, column - 0.5));
    return Optional.of(
        new PixelCorners(edges, new Strides(0, 0, raster.columnCount + 1, 1), () -> true));
  }

  @Override
  public TileMetadata readMetadata(TileData data) {
    Map<String, Long> hashes =
        PlatformAttributes.hashAttributes(metadata.getFileAttributes(), granuleKey, "/");
    List<Integer> selectedBands = bands.stream().map(Band::index).toList();
    hashes.putAll(metadata.hashBandCoordinates(selectedBands));
    BandSources bandSources = new BandSources(metadata, raster.bandCount);
    Map<String, String> sources = new HashMap<>();
    Map<String, Map<String, String>> declarations = new HashMap<>();
    for (Band band : bands) {
      declarations.put(
          band.name,
          BandDeclarations.findDeclarations(
              metadata,
              band.index,
              statedPacking.getUnits(band.index),
              statedNames.size() == raster.bandCount ? statedNames.get(band.index) : ""));
      bandSources
          .findSource(band.index, band.name)
          .ifPresent(source -> sources.put(band.name, source));
    }
    return new TileMetadata(
        sources, Set.of(), hashes, Set.of(), PositionSampler.createSample(data, "/"), declarations);
  }

  private List<PackedColumn> readBands(List<Band> selectedBands) {
    Map<Integer, Plane> planes = new HashMap<>();
    IntFunction<Plane> planeReader =
        band -> planes.computeIfAbsent(raster.getPlaneIndex(band), this::readPlane);
    IntFunction<BitSet> maskedPixels = masks.readMasks(band -> planeReader.apply(band).array);
    return selectedBands.stream()
        .map(
            band ->
                createColumn(band, planeReader.apply(band.index), maskedPixels.apply(band.index)))
        .toList();
  }

  private PackedColumn createColumn(Band band, Plane plane, BitSet maskedPixels) {
    Strides strides = raster.getStrides(band.index);
    Object values = plane.array.values();
    int pixelCount = raster.rowCount * raster.columnCount;
    List<Number> nodataValues = metadata.getNodataValues(band.index, raster.type);
    if (!nodataValues.isEmpty()) {
      double nodata = nodataValues.getFirst().doubleValue();
      maskedPixels.or(
          InexactNodata.findPixels(plane.array, strides, pixelCount, nodata, band.packing));
    }
    // GDAL omits the blocks that hold only nodata or, if there is no such value, only zeros.
    BitSet omitted = metadata.hasNodata(band.index) ? plane.omitted : new BitSet();
    if (!maskedPixels.isEmpty() || !omitted.isEmpty()) {
      // Marking values as missing changes or widens their array, which other bands may share.
      values = NumericArray.allocate(raster.type, pixelCount).values();
      for (int pixel = 0; pixel < pixelCount; pixel++) {
        int index = strides.offset() + pixel * strides.column();
        System.arraycopy(plane.array.values(), index, values, pixel, 1);
        if (omitted.get(index)) {
          maskedPixels.set(pixel);
        }
      }
      strides = Shape.ofRows(raster.rowCount, raster.columnCount).getDenseStrides();
    }
    return UnwrittenElements.markMissing(
        new PackedColumn(band.name, band.units, raster.type, values, strides, band.packing),
        maskedPixels);
  }

  private Plane readPlane(int index) {
    BitSet omitted = new BitSet();
    return new Plane(raster.readPlane(index, omitted), omitted);
  }

  private boolean isRegularGrid() {
    return projection == null && transform.isAxisAligned();
  }

  /** A raster that crosses the antimeridian may run past the longitudes that a tile accepts. */
  private static double wrapLongitude(double longitude) {
    return (longitude < -180 || longitude > 360) && Math.abs(longitude) <= 720
        ? longitude - 360 * Math.floor(longitude / 360)
        : longitude;
  }

  private static PackedColumn createCoordinate(String name, double[] degrees, Strides strides) {
    return new PackedColumn(name, "", PackedType.FLOAT64, degrees, strides, Packing.IDENTITY);
  }

  /** Returns whether {@code file} begins as a TIFF or BigTIFF does, whatever its name. */
  public static boolean hasTiffSignature(InputFile file) {
    ByteBuffer signature = file.readMetadata(0, Math.min(file.getSize(), 4));
    return List.of("II*\0", "MM\0*", "II+\0", "MM\0+")
        .contains(StandardCharsets.ISO_8859_1.decode(signature).toString());
  }
}
