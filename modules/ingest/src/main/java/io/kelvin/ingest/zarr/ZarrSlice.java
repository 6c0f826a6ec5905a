package io.kelvin.ingest.zarr;

import io.kelvin.core.Json;
import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.Container;
import io.kelvin.ingest.source.Container.Unreadable;
import io.kelvin.ingest.source.Dimension;
import io.kelvin.ingest.source.NumericArray;
import io.kelvin.ingest.source.SourceVariable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The time steps of a store that make one tile. */
public final class ZarrSlice {
  private final ZarrStore store;
  private final @Nullable Dimension time;
  private final long firstStep;
  private final long stepCount;

  /** Without {@code time}, the slice is the whole store. */
  ZarrSlice(ZarrStore store, @Nullable Dimension time, long firstStep, long stepCount) {
    this.store = store;
    this.time = time;
    this.firstStep = firstStep;
    this.stepCount = stepCount;
  }

  /** Returns what follows the store's id in the tile's: nothing, or a text such as "/time=120". */
  public String getIdSuffix() {
    return time == null || firstStep == 0 ? "" : "/" + time.name() + "=" + firstStep;
  }

  public String getStoreName() {
    return store.objects.root().getName();
  }

  public Container createContainer() {
    List<SourceVariable> variables = new ArrayList<>();
    List<Unreadable> unreadable = new ArrayList<>();
    for (ArrayMetadata array : store.arrays) {
      String path = "/" + array.path();
      DataType type = array.type();
      if (type == null) {
        unreadable.add(
            new Unreadable(
                path, "its values are not integers, float32 or float64", array.attributes(), null));
      } else {
        variables.add(
            new SourceVariable(
                path,
                type.packedType(),
                getDimensions(array),
                array.attributes(),
                createWindow(array, type)));
      }
    }
    unreadable.addAll(createGridMappings());
    return new Container(
        "Zarr " + store.version,
        variables,
        unreadable,
        store.groupAttributes.stream()
            .<Supplier<Attributes>>map(json -> () -> ZarrAttributes.convertJson(json))
            .toList());
  }

  /** Returns the coordinate systems that only GDAL's attribute states, as CF grid mappings. */
  private List<Unreadable> createGridMappings() {
    if (store.arrays.stream().anyMatch(array -> array.attributes().contains("grid_mapping"))) {
      return List.of();
    }
    return store.arrays.stream()
        .map(array -> array.attributes().getText(ZarrAttributes.GDAL_SYSTEM))
        .filter(wkt -> !wkt.isEmpty())
        .distinct()
        .map(
            wkt ->
                new Unreadable(
                    "/" + ZarrAttributes.GDAL_SYSTEM,
                    "it describes a coordinate system",
                    new Attributes(Map.of("crs_wkt", wkt)),
                    null))
        .toList();
  }

  private List<Dimension> getDimensions(ArrayMetadata array) {
    return array.dimensions().stream()
        .map(own -> own.equals(time) ? new Dimension(own.name(), stepCount) : own)
        .toList();
  }

  private ArrayWindow createWindow(ArrayMetadata array, DataType type) {
    return new ArrayWindow(
        store.objects,
        array,
        type,
        array.dimensions().stream().mapToLong(own -> own.equals(time) ? firstStep : 0).toArray(),
        getDimensions(array).stream().mapToLong(Dimension::length).toArray());
  }

  /**
   * Returns a text that changes with the slice's metadata or with one of its chunks, or nothing if
   * the host states no revisions.
   */
  public Optional<String> fetchRevision() {
    List<Optional<String>> parts =
        new ArrayList<>(List.of(Optional.of(Json.write(store.groupAttributes))));
    List<String> keys = new ArrayList<>();
    for (ArrayMetadata array : store.arrays) {
      parts.add(Optional.of(array.path() + getDimensions(array) + array.description()));
      DataType type = array.type();
      if (type != null && time != null && array.isTimeAxis()) {
        // An append often rewrites the one chunk that has the times of all slices.
        NumericArray times = NumericArray.allocate(type.packedType(), stepCount);
        createWindow(array, type).read(times, new long[] {stepCount});
        parts.add(
            Optional.of(
                Arrays.toString(
                    IntStream.range(0, times.getLength()).mapToObj(times::getNumber).toArray())));
      } else if (type != null && array.isAxisOrScalar()) {
        // On an append, xarray writes these again, with the same bytes.
        parts.add(Optional.of(createWindow(array, type).hashChunks()));
      } else if (type != null) {
        createWindow(array, type).streamKeys().forEach(keys::add);
      }
    }
    keys.stream()
        .gather(
            Gatherers.mapConcurrent(StoreObjects.MAX_REQUEST_COUNT, store.objects::fetchRevision))
        .forEachOrdered(parts::add);
    return parts.contains(Optional.<String>empty())
        ? Optional.empty()
        : Optional.of(parts.stream().flatMap(Optional::stream).collect(Collectors.joining("\n")));
  }
}
