package io.kelvin.cli.ingest;

import io.kelvin.client.TileUploader;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.sources.SourceEntry;
import io.netty.util.collection.LongObjectHashMap;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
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

  private static final long STATE_MASK = 7;

  /**
   * The bits above, by a hash of the tile id; an id takes about 25 bytes. With {@code --replace},
   * the other bits are a hash of the id's first source.
   */
  private final LongObjectHashMap<Long> statesByHash = new LongObjectHashMap<>();

  /** The hashes of the identities of archives' members, with {@code --replace}. */
  private final Set<Long> memberHashes = new HashSet<>();

  /** By the id of a live tile, the sources that could supersede it: their locations by hash. */
  private final Map<String, Map<Long, String>> successorsById = new HashMap<>();

  private final MovedMembers movedMembers = new MovedMembers();
  private final boolean replace;
  private long sourceCount;
  private boolean areSuccessorsKnown;

  /** Counts the command's own listing, and the archives whose members are not added yet. */
  private int openListingCount = 1;

  private @Nullable String failedListing;

  /** Why a source of another shard may be a successor that {@link #successorsById} lacks. */
  private @Nullable String uncheckedReason;

  CommandTiles(boolean replace) {
    this.replace = replace;
  }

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

  /** A source that is listed repeatedly is no rival of itself. */
  synchronized void addSource(Source source) {
    sourceCount++;
    long sourceHash = replace ? computeHash(source) : 0;
    for (String tileId : source.listTileIds()) {
      if (!hasState(tileId, LISTED)) {
        addState(tileId, sourceHash | LISTED);
      } else if ((getState(tileId) & ~STATE_MASK) != sourceHash) {
        addState(tileId, LISTED_AGAIN);
      }
    }
    if (replace && source.member() != null) {
      memberHashes.add(Sha256.computePrefix(source.getIdentity()));
    }
  }

  /** Covers the file, and what its manifest or STAC item states about it. */
  private static long computeHash(Source source) {
    SourceEntry entry = source.entry();
    return Sha256.computePrefix(
            Arrays.asList(source.getIdentity(), entry.tileId(), entry.time(), entry.asset())
                .toString())
        & ~STATE_MASK;
  }

  /** Returns whether the member at {@code location} is known to be a source. */
  synchronized boolean containsMember(String location) {
    return memberHashes.contains(Sha256.computePrefix(location));
  }

  /** Throws {@link Postponement} until every source has had its first attempt. */
  synchronized void checkAllAttempted() {
    if (!areSuccessorsKnown && mayHaveSeveralSources()) {
      throw new Postponement();
    }
  }

  private boolean mayHaveSeveralSources() {
    return openListingCount > 0 || sourceCount > 1;
  }

  /** Records that {@code source} has the positions and times of the live tile {@code tileId}. */
  synchronized void addSuccessor(String tileId, Source source) {
    successorsById
        .computeIfAbsent(tileId, _ -> new HashMap<>())
        .put(computeHash(source), source.getLocation());
  }

  /** Records that {@code source}, of another shard, could not be compared with the live tiles. */
  synchronized void addUncheckedSource(Source source, String cause) {
    uncheckedReason =
        "%s of another shard may have them too, and %s; run the command without --shard"
            .formatted(source.getLocation(), cause);
  }

  synchronized boolean hasSuccessors() {
    return !successorsById.isEmpty();
  }

  /** Follows the first attempt of every source, in every shard. */
  synchronized void closeSuccessors() {
    areSuccessorsKnown = true;
  }

  /** See {@link MovedMembers#findTileId}. Its requests do not hold this object's lock. */
  Optional<String> findMovedTileId(
      TileUploader uploader, String tileId, List<String> contentHashes) {
    return movedMembers.findTileId(uploader, tileId, contentHashes, this::isListed);
  }

  private synchronized boolean isListed(String tileId) {
    return hasState(tileId, LISTED);
  }

  synchronized void addAcknowledgement(String tileId) {
    addState(tileId, ACKNOWLEDGED);
  }

  synchronized boolean isAcknowledged(String tileId) {
    return hasState(tileId, ACKNOWLEDGED);
  }

  /**
   * Returns whether a source has the id {@code tileId} of a duplicate of {@code source}. Throws a
   * conflict if that remains unknown, or if another source could supersede the tile too.
   */
  synchronized boolean isProtected(String tileId, Source source) {
    if (hasState(tileId, LISTED)) {
      return true;
    }
    if (!areSuccessorsKnown && mayHaveSeveralSources()) {
      addSuccessor(tileId, source);
      throw new Postponement();
    }
    Optional<String> obstacle =
        findGap()
            .or(() -> findOtherSuccessor(tileId, source))
            .or(() -> Optional.ofNullable(uncheckedReason));
    if (obstacle.isPresent()) {
      throw new KelvinException(
          ErrorCode.CONFLICT,
          "the live tile \"%s\" has the same positions and times; --replace does not end it, since %s"
              .formatted(tileId, obstacle.get()));
    }
    return false;
  }

  private Optional<String> findOtherSuccessor(String tileId, Source source) {
    long sourceHash = computeHash(source);
    return successorsById.getOrDefault(tileId, Map.of()).entrySet().stream()
        .filter(successor -> successor.getKey() != sourceHash)
        .findFirst()
        .map(successor -> successor.getValue() + " has them too; ingest the right one alone");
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
    return (getState(tileId) & state) != 0;
  }

  private long getState(String tileId) {
    return statesByHash.getOrDefault(Sha256.computePrefix(tileId), 0L);
  }

  private void addState(String tileId, long state) {
    statesByHash.merge(Sha256.computePrefix(tileId), state, (first, second) -> first | second);
  }
}
