package io.kelvin.catalog;

import io.kelvin.core.Bounds;
import io.kelvin.protocol.proto.CommitTile;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An upload from the leader's first decision on it until its outcome. That moment fixes what it is
 * compared with: the tiles up to the catalog's version, and its predecessors, the uploads that are
 * pending then. Later uploads compare themselves with it, so they add nothing to its work.
 */
public final class PendingUpload {
  private final CommitTile commit;
  private final long lastVersion;

  /** Describes the upload as its successors see it; null if it can be no duplicate. */
  private final @Nullable TileProfile profile;

  private List<PendingUpload> predecessors;
  private boolean hasEnded;

  /**
   * Fails with INVALID_INPUT if the summary of {@code commit} is invalid.
   *
   * @param lastVersion the catalog's present version
   * @param pendingUploads in order of arrival, all that can commit above {@code lastVersion}
   *     without having this upload as a predecessor
   */
  public PendingUpload(
      CommitTile commit, long lastVersion, Collection<PendingUpload> pendingUploads) {
    this.commit = commit;
    this.lastVersion = lastVersion;
    Bounds bounds = UploadChecks.validateSummary(commit);
    TileProfile upload =
        bounds == null || !commit.hasPositionHash() ? null : TileProfile.ofUpload(commit, bounds);
    profile = upload == null ? null : upload.toPendingTile();
    predecessors =
        upload == null
            ? List.of()
            : pendingUploads.stream().filter(other -> mayConflict(upload, other)).toList();
  }

  /** Even with keep_both, an upload must not commit before one that it would make a duplicate. */
  private boolean mayConflict(TileProfile upload, PendingUpload earlier) {
    CommitTile other = earlier.commit;
    return earlier.profile != null
        && !(commit.getKeepBoth() && other.getKeepBoth())
        && !other.getDryRun()
        && commit.getDataset().equals(other.getDataset())
        && !commit.getTileId().equals(other.getTileId())
        && upload.mayShareReadings(earlier.profile);
  }

  public CommitTile getCommit() {
    return commit;
  }

  /** Records that the upload is committed, rejected or abandoned. */
  public void markEnded() {
    hasEnded = true;
    predecessors = List.of();
  }

  boolean hasEnded() {
    return hasEnded;
  }

  long getLastVersion() {
    return lastVersion;
  }

  @Nullable TileProfile getProfile() {
    return profile;
  }

  List<PendingUpload> getPredecessors() {
    return predecessors;
  }
}
