package io.kelvin.catalog;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.Sources;
import io.kelvin.protocol.proto.VariableSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The sources that the live tiles of a dataset state for their variables. A source has one name,
 * and the sources of a name agree in their group and label. They may omit either, as a flattened
 * file or one without a coordinate variable does.
 */
final class LiveSources {
  private final Map<Integer, Long> tileCountsBySchemaId = new HashMap<>();
  private final Map<String, Map<String, Long>> tileCountsByNameAndSource = new TreeMap<>();
  private final Map<String, String> namesBySource = new HashMap<>();

  private final LiveDeclarations declarations = new LiveDeclarations();

  long getTileCount(int schemaId) {
    return tileCountsBySchemaId.getOrDefault(schemaId, 0L);
  }

  void addTiles(int schemaId, TileSchema schema, long change) {
    if ((schema.sources().isEmpty() && schema.declarations().isEmpty()) || change == 0) {
      return;
    }
    if (getTileCount(schemaId) == 0) {
      declarations.addSchema(schemaId, schema);
    }
    LiveValueClasses.addToCount(tileCountsBySchemaId, schemaId, change);
    if (getTileCount(schemaId) == 0) {
      declarations.removeSchema(schemaId, schema);
    }
    for (VariableSource variable : schema.sources()) {
      Map<String, Long> counts =
          tileCountsByNameAndSource.computeIfAbsent(variable.getName(), _ -> new TreeMap<>());
      LiveValueClasses.addToCount(counts, variable.getSource(), change);
      if (counts.containsKey(variable.getSource())) {
        // A replacement is added before the tile that it ends is removed, and may rename a source.
        if (change > 0) {
          namesBySource.put(variable.getSource(), variable.getName());
        }
      } else {
        namesBySource.remove(variable.getSource(), variable.getName());
      }
    }
  }

  boolean hasSource(VariableSource variable) {
    return getCounts(variable.getName()).containsKey(variable.getSource());
  }

  List<VariableSource> listSources() {
    List<VariableSource> sources = new ArrayList<>();
    tileCountsByNameAndSource.forEach(
        (name, counts) -> counts.keySet().forEach(source -> sources.add(toMessage(name, source))));
    return sources;
  }

  /** Rejects {@code sources} if they contradict the live tiles other than {@code endedSchemas}. */
  void checkSources(List<VariableSource> sources, List<TileSchema> endedSchemas) {
    Map<VariableSource, Long> endedCounts = new HashMap<>();
    endedSchemas.forEach(
        schema ->
            schema
                .sources()
                .forEach(source -> LiveValueClasses.addToCount(endedCounts, source, 1)));
    for (VariableSource variable : sources) {
      String name = variable.getName();
      String source = variable.getSource();
      List<VariableSource> rivals = new ArrayList<>();
      rivals.add(toMessage(namesBySource.getOrDefault(source, name), source));
      for (String other : getCounts(name).keySet()) {
        if (Sources.haveOtherGroups(source, other)
            || Sources.haveOtherLabels(source, other)
            || Sources.haveCollidingNames(source, other)) {
          rivals.add(toMessage(name, other));
        }
      }
      for (VariableSource rival : rivals) {
        long tileCount = getCounts(rival.getName()).getOrDefault(rival.getSource(), 0L);
        if (!rival.equals(variable) && tileCount > endedCounts.getOrDefault(rival, 0L)) {
          throw Rejections.create(
              ErrorCode.CONFLICT,
              "variable %s has the source %s, but in live tiles variable %s has the source %s;"
                  + " ingest the file again, so that it gets the dataset's names",
              Json.describe(name),
              Json.describe(source),
              Json.describe(rival.getName()),
              Json.describe(rival.getSource()));
        }
      }
    }
  }

  /**
   * Rejects {@code upload} if it contradicts the live tiles but one of each of {@code
   * endedSchemaIds}.
   */
  void checkDeclarations(Declarations upload, List<Integer> endedSchemaIds) {
    declarations.checkDeclarations(
        upload,
        schemaId -> getTileCount(schemaId) > Collections.frequency(endedSchemaIds, schemaId));
  }

  /** See {@link LiveDeclarations#isExtendedBy}. */
  boolean isExtendedBy(Declarations upload) {
    return declarations.isExtendedBy(upload);
  }

  private Map<String, Long> getCounts(String name) {
    return tileCountsByNameAndSource.getOrDefault(name, Map.of());
  }

  private static VariableSource toMessage(String name, String source) {
    return VariableSource.newBuilder().setName(name).setSource(source).build();
  }
}
