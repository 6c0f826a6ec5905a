package io.kelvin.cli.ingest;

import io.kelvin.client.ConflictOptions;
import io.kelvin.client.TileUploader;
import io.kelvin.core.DuplicateTile;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.core.TileMetadata;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Decides the id under which a source is uploaded, and whether it may replace the live tile of that
 * id. No two sources with one name use their targets at the same time.
 */
final class TileTarget {
  private final Source source;
  private final CommandTiles commandTiles;
  private final TileUploader uploader;
  private final ConflictOptions options;
  private String tileId;

  /** Set while the member's name is the id of a tile from an archive of another name. */
  private @Nullable String alternativeId;

  /** Why {@code --replace} does not apply to this source. */
  private @Nullable String obstacle;

  /** Throws {@link Postponement} before the file is read, if it can. */
  TileTarget(
      Source source, CommandTiles commandTiles, TileUploader uploader, ConflictOptions options) {
    this.source = source;
    this.commandTiles = commandTiles;
    this.uploader = uploader;
    this.options = options;
    tileId = source.getTileId();
    source.findQualifiedId().ifPresent(this::chooseMemberId);
    if (alternativeId == null) {
      obstacle = findObstacle().orElse(null);
    }
  }

  String getTileId() {
    return tileId;
  }

  private void chooseMemberId(String qualifiedId) {
    Optional<String> holder = fetchLocation(tileId).flatMap(Source::qualifyLocation);
    if (holder.filter(qualifiedId::equals).isPresent()) {
      return;
    }
    if (fetchLocation(qualifiedId).isPresent()) {
      tileId = qualifiedId;
    } else if (holder.isPresent()) {
      alternativeId = qualifiedId;
    }
  }

  /** Returns the recorded source of the live tile {@code id}, which may be empty. */
  private Optional<String> fetchLocation(String id) {
    return uploader.findTile(id).map(tile -> tile.get("source") instanceof String text ? text : "");
  }

  /** A tile yields to its own changed source, and to another only if that has no rival. */
  private Optional<String> findObstacle() {
    if (!options.replace()) {
      return Optional.empty();
    }
    if (commandTiles.isAcknowledged(tileId)) {
      return Optional.of("an earlier source of the command has this tile id");
    }
    return commandTiles.hasSingleSource(tileId)
        ? Optional.empty()
        : fetchLocation(tileId)
            .filter(location -> !isOwnLocation(location))
            .flatMap(_ -> commandTiles.findRival(tileId));
  }

  /** A recorded location lacks the query, and so cannot identify a URL that has one. */
  private boolean isOwnLocation(String location) {
    String identity = source.getIdentity();
    return location.equals(
        identity.substring(0, Math.min(identity.length(), TileMetadata.MAX_SOURCE_LENGTH)));
  }

  /** Returns the acknowledgement. */
  Map<String, Object> sendTile(TileInput.Sender sender) {
    if (alternativeId != null) {
      Optional<Map<String, Object>> acknowledgement = sendBesideHolder(sender, alternativeId);
      if (acknowledgement.isPresent()) {
        return acknowledgement.get();
      }
      obstacle = findObstacle().orElse(null);
    }
    if (obstacle == null) {
      return sender.sendTile(tileId, options);
    }
    try {
      return sender.sendTile(tileId, new ConflictOptions(false, options.keepBoth(), _ -> true));
    } catch (KelvinException failure) {
      throw failure.getCode() != ErrorCode.CONFLICT
          ? failure
          : new KelvinException(
              ErrorCode.CONFLICT,
              "%s: %s; --replace does not apply here, since %s"
                  .formatted(source.getLocation(), failure.getMessage(), obstacle));
    }
  }

  /** Returns nothing if the member is a revision of the tile that has its name. */
  private Optional<Map<String, Object>> sendBesideHolder(
      TileInput.Sender sender, String qualifiedId) {
    String holderId = tileId;
    try {
      return Optional.of(sender.sendTile(holderId, new ConflictOptions(false, false, _ -> true)));
    } catch (KelvinException failure) {
      if (failure.getCode() != ErrorCode.CONFLICT) {
        throw failure;
      }
    }
    Map<String, Object> acknowledgement;
    try {
      acknowledgement = sender.sendTile(qualifiedId, new ConflictOptions(false, false, _ -> true));
    } catch (KelvinException failure) {
      DuplicateTile duplicate = DuplicateTile.parseConflict(failure).orElseThrow(() -> failure);
      if (duplicate.tileId().equals(holderId)) {
        return Optional.empty();
      }
      acknowledgement = sender.sendTile(qualifiedId, options);
    }
    tileId = qualifiedId;
    return Optional.of(acknowledgement);
  }
}
