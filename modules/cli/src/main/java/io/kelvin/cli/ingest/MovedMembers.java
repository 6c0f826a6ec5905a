package io.kelvin.cli.ingest;

import io.kelvin.client.TileUploader;
import io.kelvin.core.Json;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the live tile of an archive's member whose id has the hash of the archive's former path.
 * The dataset is listed once, when that is first needed. Thread-safe.
 */
final class MovedMembers {
  /** The ids that have a hash, by {@link Source#removeIdHash}. */
  private @Nullable Map<String, List<String>> tileIdsByName;

  private final Map<String, Map<String, String>> tileIdsByNameAndContentHash = new HashMap<>();

  /**
   * @param tileId the member's id with the hash of its current path
   * @param isListed whether an id is that of a source of the command, which has not moved
   */
  synchronized Optional<String> findTileId(
      TileUploader uploader,
      String tileId,
      List<String> contentHashes,
      Predicate<String> isListed) {
    String name = Source.removeIdHash(tileId);
    Map<String, String> tileIdsByContentHash = tileIdsByNameAndContentHash.get(name);
    if (tileIdsByContentHash == null) {
      tileIdsByContentHash = new HashMap<>();
      for (String otherId : fetchTileIds(uploader).getOrDefault(name, List.of())) {
        Optional<Map<String, Object>> tile =
            isListed.test(otherId) ? Optional.empty() : uploader.findTile(otherId);
        if (tile.isPresent()) {
          tileIdsByContentHash.putIfAbsent(Json.getString(tile.get(), "content_hash"), otherId);
        }
      }
      tileIdsByNameAndContentHash.put(name, tileIdsByContentHash);
    }
    return contentHashes.stream()
        .filter(tileIdsByContentHash::containsKey)
        .findFirst()
        .map(tileIdsByContentHash::get);
  }

  private Map<String, List<String>> fetchTileIds(TileUploader uploader) {
    if (tileIdsByName == null) {
      Map<String, List<String>> tileIds = new HashMap<>();
      uploader.visitTileIds(
          tileId -> {
            String name = Source.removeIdHash(tileId);
            if (!name.equals(tileId)) {
              tileIds.computeIfAbsent(name, _ -> new ArrayList<>()).add(tileId);
            }
          });
      tileIdsByName = tileIds;
    }
    return tileIdsByName;
  }
}
