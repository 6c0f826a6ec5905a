package io.kelvin.cli.ingest;

import io.kelvin.client.ConflictOptions;
import io.kelvin.client.TileUploader;
import io.kelvin.core.DryRun;
import io.kelvin.core.DuplicateTile;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.InexactDuplicate;
import io.kelvin.core.KelvinException;
import io.kelvin.core.TileMetadata;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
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
  private final List<String> candidateIds;
  private String tileId;

  /** False for an archive's member that has no tile yet, and whose name another may take. */
  private boolean isSettled;

  /** Why {@code --replace} does not apply to this source. */
  private @Nullable String obstacle;

  /** Throws {@link Postponement} before the file is read, if it can. */
  TileTarget(
      Source source, CommandTiles commandTiles, TileUploader uploader, ConflictOptions options) {
    this.source = source;
    this.commandTiles = commandTiles;
    this.uploader = uploader;
    this.options = options;
    candidateIds = source.listTileIds();
    tileId = source.getTileId();
    if (candidateIds.size() == 1) {
      settleId(tileId);
    } else {
      candidateIds.stream()
          .filter(id -> fetchLocation(id).filter(location -> isOwnTile(id, location)).isPresent())
          .findFirst()
          .ifPresent(this::settleId);
    }
  }

  String getTileId() {
    return tileId;
  }

  private void settleId(String id) {
    tileId = id;
    isSettled = true;
    obstacle = findObstacle().orElse(null);
  }

  /** A tile of a plain file with the member's name counts too, as if that was extracted. */
  private boolean isOwnTile(String id, String location) {
    return id.equals(candidateIds.getLast())
        || isOwnLocation(location)
        || !Source.isMemberLocation(location);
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
  Map<String, Object> sendTile(TileInput.Sender sender, Consumer<String> warnings) {
    Map<String, String> otherMembers = new LinkedHashMap<>();
    for (int index = 0; !isSettled; index++) {
      Optional<Map<String, Object>> acknowledgement =
          tryId(sender, candidateIds.get(index), otherMembers);
      if (acknowledgement.isPresent()) {
        tileId = candidateIds.get(index);
        if (index > 0
            && options.replace()
            && !acknowledgement.get().containsKey("superseded_tile_ids")) {
          warnings.accept(
              "--replace has ended no tile: this member has the id \"%s\", and the tile of its name from %s stays live"
                  .formatted(tileId, otherMembers.get(candidateIds.getFirst())));
        }
        return acknowledgement.get();
      }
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

  /**
   * Uploads a member as {@code id}, without replacing that id's tile, which another command may
   * commit at any time. Returns nothing if that settles the id, or if another member has it.
   *
   * @param otherMembers the locations of the tiles that have its earlier ids, by id; receives that
   *     of {@code id}
   */
  private Optional<Map<String, Object>> tryId(
      TileInput.Sender sender, String id, Map<String, String> otherMembers) {
    Optional<String> predecessorId = findPossiblePredecessor(otherMembers);
    try {
      return Optional.of(
          sender.sendTile(
              id,
              predecessorId.isPresent()
                  ? ConflictOptions.DRY_RUN
                  : new ConflictOptions(false, false, _ -> true)));
    } catch (KelvinException failure) {
      if (failure.getCode() != ErrorCode.CONFLICT) {
        throw failure;
      }
      if (DryRun.isAcceptance(failure) || DryRun.isUnsupported(failure)) {
        commandTiles.checkAllAttempted();
        throw createAmbiguityConflict(
            predecessorId.orElseThrow(),
            otherMembers,
            DryRun.isAcceptance(failure) ? "is no duplicate of it" : failure.getMessage());
      }
      Optional<InexactDuplicate> inexact = InexactDuplicate.parseConflict(failure);
      if (inexact.isPresent() && !options.keepBoth()) {
        if (!options.replace()
            || !inexact.get().isCovered()
            || !candidateIds.contains(inexact.get().tileId())) {
          throw failure;
        }
        settleId(inexact.get().tileId()); // The member extends or corrects that tile.
        return Optional.empty();
      }
      Optional<String> duplicateId =
          DuplicateTile.parseConflict(failure).map(DuplicateTile::tileId);
      if (duplicateId.isEmpty() && inexact.isEmpty()) {
        String location = fetchLocation(id).orElseThrow(() -> failure);
        if (isOwnTile(id, location)) {
          settleId(id);
        } else {
          otherMembers.put(id, location);
        }
        return Optional.empty();
      }
      // Under the tile's own id, none of the catalog's conditions for ending it would apply.
      if (duplicateId.filter(candidateIds::contains).isPresent()
          && !options.keepBoth()
          && DuplicateTile.permitsReplacement(failure)) {
        settleId(duplicateId.get()); // The member is that tile's revision.
        return Optional.empty();
      }
      if (!options.replace() && !options.keepBoth()) {
        throw failure;
      }
      // No comparison follows that would show the member's own tile from another path.
      Optional<String> movedId =
          options.keepBoth() && id.equals(candidateIds.getLast())
              ? commandTiles.findMovedTileId(uploader, id, sender.listContentHashes())
              : Optional.empty();
      if (movedId.isPresent()) {
        settleId(movedId.get());
        return Optional.empty();
      }
      // The id is checked between the upload's two requests, and its base version covers the rest.
      Predicate<String> isProtected = options.isInBatch().or(_ -> fetchLocation(id).isPresent());
      return Optional.of(
          sender.sendTile(
              id, new ConflictOptions(!options.keepBoth(), options.keepBoth(), isProtected)));
    }
  }

  /**
   * Returns a tile of the member's name that {@code --replace} may be meant to end. That of another
   * source of the command is not.
   */
  private Optional<String> findPossiblePredecessor(Map<String, String> otherMembers) {
    return otherMembers.entrySet().stream()
        .filter(
            tile ->
                options.replace()
                    && !options.keepBoth()
                    && !commandTiles.isAcknowledged(tile.getKey())
                    && !commandTiles.containsMember(tile.getValue()))
        .map(Map.Entry::getKey)
        .findFirst();
  }

  private KelvinException createAmbiguityConflict(
      String id, Map<String, String> otherMembers, String reason) {
    return new KelvinException(
        ErrorCode.CONFLICT,
        ("%s: the live tile \"%s\", from %s, has this member's name but %s. If"
                + " the member is a revision of a tile, delete that first or pass its id with"
                + " --tile-id and --replace; to add it as a further tile, omit --replace")
            .formatted(source.getLocation(), id, otherMembers.get(id), reason));
  }
}
