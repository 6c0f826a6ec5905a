package io.kelvin.protocol;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.FeatureRange;
import io.kelvin.protocol.proto.NodeInfo;

/**
 * The feature levels. A cluster writes a stored format only once its catalog has the level that
 * enables it. See journal/feature-levels.md.
 */
public final class FeatureLevels {
  /** The stored formats of release 0.4.0. */
  public static final int INITIAL = 1;

  public static final int TILE_FORMAT_2 = 2;

  /** Query records describe kept states, and catalog snapshots have format version 5. */
  public static final int KEPT_STATES = 2;

  /** Tiles are compacted into segments, and catalog snapshots have format version 6. */
  public static final int SEGMENTS = 3;

  /** The catalog has tiles' sources and fingerprints, and its snapshots have format version 7. */
  public static final int TILE_SOURCES = 4;

  /** Node records have the end of a maintenance. */
  public static final int MAINTENANCE = 4;

  /** Users have limits of their own, and queries have timeouts. */
  public static final int USER_LIMITS = 4;

  /** Compaction transcodes chunks, and writes segments of format version 4. */
  public static final int TILE_FORMAT_4 = 4;

  /** Enables nothing. Unreleased builds gave it other formats; see journal/unreleased/features. */
  public static final int RESERVED = 5;

  /** Node records mark the replicas that have yet to be read in full. */
  public static final int UNVERIFIED_REPLICAS = 6;

  /** Node records mark the late nodes of a power cut. */
  public static final int OUTAGE_RECORDS = 6;

  /** Storage nodes confirm the chunks of one member of a segment. */
  public static final int MEMBER_CONFIRMATION = 6;

  /** Catalog snapshots have format version 9, and their segments in packed form. */
  public static final int PACKED_SEGMENTS = 6;

  /** Coordinators compare a digest of the catalog's state. */
  public static final int STATE_DIGESTS = 6;

  /** A command records its administrative request, and the catalog's position counts it. */
  public static final int ATOMIC_REQUESTS = 6;

  /** The version of a swap or an adoption does not start the retention of the one before it. */
  public static final int LAYOUT_ONLY_VERSIONS = 6;

  /** A tile whose files are lost moves to any others that have its chunks, including its own. */
  public static final int TILE_MOVES = 6;

  /** Queries have language version 3. */
  public static final int LANGUAGE_VERSION_3 = 6;

  /** The catalog has the declarations of tiles' variables, such as their standard names. */
  public static final int VARIABLE_DECLARATIONS = 6;

  /** Query records have the running time of their acceptance. */
  public static final int ACCEPT_RUNNING_TIME = 6;

  /** Every node obeys the {@code dry_run} of an upload. */
  public static final int DRY_RUN_UPLOADS = 6;

  /** Query records have the incidents of compute nodes that the query may have caused. */
  public static final int QUERY_INCIDENTS = 7;

  /** A deletion ends any number of tiles at one version. */
  public static final int ATOMIC_DELETIONS = 7;

  /** A repeated upload records the declarations that a tile of an earlier release lacks. */
  public static final int RERUN_DECLARATIONS = 7;

  /** Every compute node screens the candidates of the duplicate check. */
  public static final int CANDIDATE_SCREENING = 7;

  /** An Expire also bounds its work on the segments of the tiles that it purges. */
  public static final int BOUNDED_PURGES = 7;

  /** The value classes of a variable have a bounded number of epochs. */
  public static final int BOUNDED_EPOCHS = 7;

  /** A query's footprint radii are those of the tiles that can affect it. */
  public static final int QUERY_RADII = 7;

  /** The catalog has the steps of running compactions, which a new leader resumes. */
  public static final int RESUMABLE_COMPACTIONS = 7;

  /** The records of dead storage nodes have the start of their absence. */
  public static final int ABSENCE_TIMES = 7;

  /** A disk that joins after enable-collection ends that confirmation. */
  public static final int CONFIRMATION_WITHDRAWAL = 7;

  public static final int LATEST = 7;

  /** The levels of this build. */
  public static final FeatureRange SUPPORTED = createRange(INITIAL, LATEST);

  private FeatureLevels() {}

  public static FeatureRange createRange(int minLevel, int maxLevel) {
    return FeatureRange.newBuilder().setMinLevel(minLevel).setMaxLevel(maxLevel).build();
  }

  public static FeatureRange getRange(NodeInfo node) {
    return node.hasFeatureRange() ? node.getFeatureRange() : createRange(INITIAL, INITIAL);
  }

  /** Returns the highest level that {@code node} supports and lets the cluster rise to. */
  public static int getMaxAllowedLevel(NodeInfo node) {
    int maxLevel = getRange(node).getMaxLevel();
    return node.getFeatureLevelCap() == 0
        ? maxLevel
        : Math.min(maxLevel, node.getFeatureLevelCap());
  }

  public static boolean containsLevel(FeatureRange range, int level) {
    return range.getMinLevel() <= level && level <= range.getMaxLevel();
  }

  /** Fails with CONFLICT unless {@code node} supports {@code level}. */
  public static void checkSupport(NodeInfo node, int level) {
    if (!containsLevel(getRange(node), level)) {
      throw new KelvinException(
          ErrorCode.CONFLICT, describeMismatch("node " + node.getNodeId(), getRange(node), level));
    }
  }

  /** Fails with CONFLICT unless the cluster's {@code level} enables {@code feature}. */
  public static void checkEnabled(String feature, int requiredLevel, int level) {
    if (level < requiredLevel) {
      throw new KelvinException(
          ErrorCode.CONFLICT,
          "%s needs feature level %d, and the cluster has %d; upgrade every node, or raise max_feature_level"
              .formatted(feature, requiredLevel, level));
    }
  }

  /** Returns the latest tile format version that may be written at {@code level}. */
  public static int getTileFormatVersion(int level) {
    return level >= TILE_FORMAT_2 ? 2 : 1;
  }

  /** Returns the message that refuses {@code subject}, whose {@code range} lacks {@code level}. */
  public static String describeMismatch(String subject, FeatureRange range, int level) {
    return "the cluster has feature level %d, and %s supports levels %d to %d; run %s release of Kelvin there"
        .formatted(
            level,
            subject,
            range.getMinLevel(),
            range.getMaxLevel(),
            level > range.getMaxLevel() ? "a later" : "an earlier");
  }
}
