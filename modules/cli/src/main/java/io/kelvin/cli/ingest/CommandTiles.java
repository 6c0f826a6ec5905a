package io.kelvin.cli.ingest;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.netty.util.collection.LongObjectHashMap;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The tile ids of all sources of a command, in every shard. A question that a later source could
 * answer differently throws {@link Postponement} until every listing has ended. Thread-safe. See
 * journal/replacing-within-a-command.md.
 */
final class CommandTiles {
  private static final int LISTED = 1;
  private static final int LISTED_AGAIN = 2;
  private static final int ACKNOWLEDGED = 4;

  /** The bits above, by a hash of the tile id; an id takes about 25 bytes. */
  private final LongObjectHashMap<Integer> statesByHash = new LongObjectHashMap<>();

  /** Counts the command's own listing, and the archives whose members are not added yet. */
  private int openListingCount = 1;

  private @Nullable String failedListing;

  synchronized void openListing() {
    openListingCount++;
  }

  synchronized void closeListing() {
    openListingCount--;
  }

  /** Records that {@code name} may have further sources, which are unknown. */
  synchronized void addListingFailure(String name) {
    failedListing = failedListing == null ? name : failedListing;
  }

  synchronized void addSource(String tileId) {
    addState(tileId, hasState(tileId, LISTED) ? LISTED_AGAIN : LISTED);
  }

  synchronized void addAcknowledgement(String tileId) {
    addState(tileId, ACKNOWLEDGED);
  }

  synchronized boolean isAcknowledged(String tileId) {
    return hasState(tileId, ACKNOWLEDGED);
  }

  /** Returns whether a source has {@code tileId}; throws a conflict if that remains unknown. */
  synchronized boolean containsTile(String tileId) {
    if (hasState(tileId, LISTED)) {
      return true;
    }
    Optional<String> gap = findGap();
    if (gap.isPresent()) {
      throw new KelvinException(
          ErrorCode.CONFLICT,
          "the live tile \"%s\" has the same positions and times; --replace does not end it, since %s"
              .formatted(tileId, gap.get()));
    }
    return false;
  }

  /** Returns whether {@code tileId} is known to have one source, without waiting. */
  synchronized boolean hasSingleSource(String tileId) {
    return openListingCount == 0 && failedListing == null && !hasState(tileId, LISTED_AGAIN);
  }

  /** Returns why a source with {@code tileId} may not be the only one. */
  synchronized Optional<String> findRival(String tileId) {
    return hasState(tileId, LISTED_AGAIN)
        ? Optional.of(
            "the command has several sources with this tile id; ingest the right one alone")
        : findGap();
  }

  private Optional<String> findGap() {
    if (openListingCount > 0) {
      throw new Postponement();
    }
    return Optional.ofNullable(failedListing)
        .map(name -> name + " could not be listed, and may have that tile's own file");
  }

  private boolean hasState(String tileId, int state) {
    return (statesByHash.getOrDefault(Sha256.computePrefix(tileId), 0) & state) != 0;
  }

  private void addState(String tileId, int state) {
    statesByHash.merge(Sha256.computePrefix(tileId), state, (first, second) -> first | second);
  }
}
