package io.kelvin.catalog;

import io.kelvin.core.Bounds;
import io.kelvin.core.CoordinateHashes;
import io.kelvin.core.Expression;
import io.kelvin.core.GranuleKey;
import io.kelvin.core.PositionSample;
import io.kelvin.core.VariableStats;
import io.kelvin.protocol.SampleMessages;
import io.kelvin.protocol.proto.CommitTile;
import io.kelvin.protocol.proto.CompareTilesRequest;
import io.kelvin.protocol.proto.TileRecord;
import io.kelvin.protocol.proto.VariableInfo;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the catalog knows of an upload or a live tile that has a reading with valid coordinates.
 *
 * @param record has version 0 for an upload
 * @param variableNames without those of the position
 * @param variableInfos by name; empty for a committed tile
 * @param coordinateHashes by name, the {@link CoordinateHashes hash} of each stated coordinate
 */
record TileProfile(
    TileRecord record,
    Bounds bounds,
    SequencedSet<String> variableNames,
    Map<String, VariableInfo> variableInfos,
    Map<String, Long> coordinateHashes,
    OptionalLong positionHash,
    @Nullable PositionSample sample,
    boolean isLost) {

  /** Above the 37 s between TAI and UTC. */
  private static final long MAX_IMAGE_SHIFT_MILLIS = 40_000;

  static TileProfile ofUpload(CommitTile commit, Bounds bounds) {
    TileSchema schema = TileSchema.of(commit);
    Map<String, VariableInfo> infos = new HashMap<>();
    commit.getVariablesList().forEach(info -> infos.put(info.getName(), info));
    return new TileProfile(
        TileRecord.newBuilder()
            .setDataset(commit.getDataset())
            .setTileId(commit.getTileId())
            .setBlobId(commit.getBlobId())
            .setIndexLength(commit.getIndexLength())
            .setReadingCount(commit.getReadingCount())
            .build(),
        bounds,
        listVariableNames(schema),
        infos,
        mapHashes(schema, new CoordinateComparator(commit).listHashes()),
        OptionalLong.of(commit.getPositionHash()),
        SampleMessages.getSample(commit.getMetadata()),
        /* isLost= */ false);
  }

  static TileProfile ofTile(TileTable tiles, Tile tile) {
    TileDetails details = tile.getDetails();
    TileSchema schema = tile.getSummary().getSchema(details);
    return new TileProfile(
        tiles.toRecord(tile),
        Objects.requireNonNull(tile.getBounds()),
        listVariableNames(schema),
        Map.of(),
        mapHashes(schema, details.coordinateHashes()),
        details.positionHash(),
        details.sample(),
        tiles.isLost(tile));
  }

  /** Returns this upload in the role of a tile, with a version above all others. */
  TileProfile toPendingTile() {
    return new TileProfile(
        record.toBuilder().setVersion(Long.MAX_VALUE).build(),
        bounds,
        variableNames,
        variableInfos,
        coordinateHashes,
        positionHash,
        sample,
        isLost);
  }

  private static SequencedSet<String> listVariableNames(TileSchema schema) {
    TreeSet<String> names = new TreeSet<>(schema.variableNames());
    names.remove(Expression.LATITUDE);
    names.remove(Expression.LONGITUDE);
    names.removeIf(VariableStats::isInternalName);
    return names;
  }

  private static Map<String, Long> mapHashes(TileSchema schema, List<Long> hashes) {
    Map<String, Long> hashesByName = new HashMap<>();
    for (int index = 0; index < hashes.size(); index++) {
      hashesByName.put(schema.coordinateNames().get(index), hashes.get(index));
    }
    return hashesByName;
  }

  String getTileId() {
    return record.getTileId();
  }

  long getBlobId() {
    return record.getBlobId();
  }

  boolean isUpload() {
    return record.getVersion() == 0;
  }

  /** Returns bounds that every tile which this one {@link #overlaps} overlaps too. */
  Bounds getSearchBounds() {
    long marginMillis =
        bounds.minTimeMillis() == bounds.maxTimeMillis() && hasEqualPass(this)
            ? MAX_IMAGE_SHIFT_MILLIS
            : 0;
    return new Bounds(
        bounds.west(),
        bounds.south(),
        bounds.east(),
        bounds.north(),
        bounds.minTimeMillis() - marginMillis,
        bounds.maxTimeMillis() + marginMillis);
  }

  /** Only an equal key tells an image with a corrected instant from the next image. */
  boolean overlaps(TileProfile other) {
    return Overlap.isMajor(bounds, other.bounds)
        || (hasEqualPass(other) && Overlap.isMajor(getSearchBounds(), other.bounds));
  }

  /** A scene is not enough, since a geostationary imager repeats each. */
  private boolean hasEqualPass(TileProfile other) {
    return Stream.of(GranuleKey.ORBIT, GranuleKey.GRANULE)
        .filter(coordinateHashes::containsKey)
        .anyMatch(
            name -> Objects.equals(coordinateHashes.get(name), other.coordinateHashes.get(name)));
  }

  /** Returns false if the positions and times alone show that {@code other} is no duplicate. */
  boolean mayCoincide(TileProfile other) {
    return mayHaveEqualPositions(other)
        || hasNearSample(other)
        || mayBeNearUnsampled(other)
        || overlaps(other);
  }

  /** Returns false if the positions and times alone show that the tiles share no reading. */
  boolean mayShareReadings(TileProfile other) {
    return mayCoincide(other) || Overlap.intersects(bounds, other.bounds);
  }

  /** Returns whether the tiles are forecasts with different reference times and periods. */
  boolean isOtherForecast(TileProfile other) {
    Long hash = coordinateHashes.get(GranuleKey.REFERENCE_TIME);
    return hash != null
        && !hash.equals(other.coordinateHashes.getOrDefault(GranuleKey.REFERENCE_TIME, hash))
        && !hasEqualTimeRange(other);
  }

  boolean hasEqualTimeRange(TileProfile other) {
    return bounds.minTimeMillis() == other.bounds.minTimeMillis()
        && bounds.maxTimeMillis() == other.bounds.maxTimeMillis();
  }

  boolean hasEqualPositionHash(TileProfile other) {
    return positionHash.isPresent() && positionHash.equals(other.positionHash);
  }

  /** Also returns true if a position hash is missing, and only reading can exclude that. */
  boolean mayHaveEqualPositions(TileProfile other) {
    return (positionHash.isPresent() && other.positionHash.isPresent())
        ? hasEqualPositionHash(other)
        : PositionIndex.Extent.of(record.getReadingCount(), bounds)
            .equals(PositionIndex.Extent.of(other.record.getReadingCount(), other.bounds));
  }

  /** Returns whether {@code other} has this tile's shape, and nearly its positions and times. */
  boolean hasNearSample(TileProfile other) {
    return sample != null
        && other.sample != null
        && sample.isNear(other.sample)
        && SampleIndex.hasNearTimes(bounds, other.bounds);
  }

  /** Returns whether {@code other} lacks a sample, and only reading can show that it is near. */
  boolean mayBeNearUnsampled(TileProfile other) {
    return isUpload()
        && sample != null
        && other.sample == null
        && record.getReadingCount() == other.record.getReadingCount()
        && SampleIndex.hasNearTimes(bounds, other.bounds);
  }

  /** Only a tile whose position hash is requested is matched with an upload's sample. */
  CompareTilesRequest.Tile toComparedTile(boolean needsSampleMatch) {
    return CompareTilesRequest.Tile.newBuilder()
        .setTileId(getTileId())
        .setBlobId(getBlobId())
        .setIndexLength(record.getIndexLength())
        .setNeedsPositionHash(positionHash.isEmpty() || needsSampleMatch)
        .build();
  }
}
