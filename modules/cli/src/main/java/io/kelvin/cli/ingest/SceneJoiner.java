package io.kelvin.cli.ingest;

import io.kelvin.cli.console.Arguments;
import io.kelvin.core.KelvinException;
import io.kelvin.sources.SourceEntry;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;

/**
 * Joins the files of each scene into one source. A scene that lacks a band fails as a whole, so
 * that no partial tile blocks the complete one, or replaces it.
 *
 * @param bandNames sorted; empty if every file is a tile of its own
 */
public record SceneJoiner(List<String> bandNames) {
  public SceneJoiner {
    bandNames = List.copyOf(new TreeSet<>(bandNames));
    for (String name : bandNames) {
      if (!SceneProduct.listBandNames().contains(name)) {
        throw Arguments.createError(
            "--scenes names the band '%s'; the bands are %s"
                .formatted(name, SceneProduct.listBandNames()));
      }
    }
  }

  /** Takes local files, which are all that the scenes among them can have. */
  List<Source> joinSources(List<Source> sources) {
    if (bandNames.isEmpty()) {
      return sources;
    }
    List<Source> joined = new ArrayList<>();
    Map<String, Map<SceneProduct.Match, Source>> filesBySceneId = new LinkedHashMap<>();
    for (Source source : sources) {
      Optional<SceneProduct.Match> match = SceneProduct.matchName(source.getFile().getName());
      if (match.isPresent() && source.failure() == null) {
        filesBySceneId
            .computeIfAbsent(match.get().sceneId(), _ -> new LinkedHashMap<>())
            .put(match.get(), source);
      } else if (match.isPresent()) {
        // A second file of one band makes the scene's id ambiguous; see CommandTiles.
        var entry = new SourceEntry(source.getFile(), match.get().sceneId(), null, null);
        joined.add(new Source(entry, source.failure(), source.member(), null));
      } else {
        joined.add(refuseSingleFile(source));
      }
    }
    filesBySceneId.values().forEach(files -> joined.add(createSource(files)));
    return joined;
  }

  /** Returns {@code source}, which is in no scene, with a failure if the command joins scenes. */
  Source refuseSingleFile(Source source) {
    if (bandNames.isEmpty() || source.isArchive() || source.failure() != null) {
      return source;
    }
    KelvinException failure =
        Arguments.createError(
            source.getLocation()
                + ": --scenes takes the GeoTIFFs of Landsat Collection 2 Level 2 and of HLS 2.0 under"
                + " their original names, as local operands or in archives");
    return new Source(source.entry(), failure, source.member(), null);
  }

  private Source createSource(Map<SceneProduct.Match, Source> files) {
    SceneProduct.Match scene = files.keySet().iterator().next();
    List<Scene.Member> members = new ArrayList<>();
    List<String> missingBands = new ArrayList<>();
    for (String name : bandNames) {
      SceneProduct.Band band = scene.product().bandsByName().get(name);
      Source file =
          band == null
              ? null
              : files.get(new SceneProduct.Match(scene.product(), scene.sceneId(), band.suffix()));
      if (band == null || file == null) {
        missingBands.add(name + " (" + (band == null ? "not of this sensor" : band.suffix()) + ")");
      } else {
        members.add(new Scene.Member(name, band, file));
      }
    }
    Source first =
        members.isEmpty() ? files.values().iterator().next() : members.getFirst().source();
    var entry = new SourceEntry(first.getFile(), scene.sceneId(), null, null);
    if (!missingBands.isEmpty()) {
      KelvinException failure =
          Arguments.createError(
              "scene %s lacks %s; give all its bands in one command or archive"
                  .formatted(scene.sceneId(), String.join(", ", missingBands)));
      return new Source(entry, failure, first.member(), null);
    }
    return new Source(entry, null, first.member(), new Scene(members));
  }
}
