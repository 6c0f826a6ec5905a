package io.kelvin.catalog;

import io.kelvin.core.Bounds;
import io.kelvin.core.CoarseCoordinates;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Expression;
import io.kelvin.core.FootprintColumns;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.core.Sources;
import io.kelvin.core.Units;
import io.kelvin.core.VariableStats;
import io.kelvin.protocol.PackedBox;
import io.kelvin.protocol.StatsMessages;
import io.kelvin.protocol.proto.CommitTile;
import io.kelvin.protocol.proto.DatasetRecord;
import io.kelvin.protocol.proto.QuerySpec;
import io.kelvin.protocol.proto.StoredDataset;
import io.kelvin.protocol.proto.StoredSchema;
import io.kelvin.protocol.proto.StoredVariable;
import io.kelvin.protocol.proto.TileSection;
import io.kelvin.protocol.proto.VariableDeclaration;
import io.kelvin.protocol.proto.VariableInfo;
import io.kelvin.protocol.proto.VariableSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The totals of a dataset, its variables, and the versions in which each variable exists. */
final class DatasetSummary {
  private static final long MAX_UINT32 = 0xffff_ffffL;

  /** The empty tables of a dataset, and of one of its variables. */
  private static final int DATASET_HEAP_BYTES = 2048;

  private static final int VARIABLE_HEAP_BYTES = 1536;
  private static final int TRANSITION_HEAP_BYTES = 24;

  private static final class Variable {
    /** Of every tile that ever had the variable. */
    VariableStats stats;

    final VariableHistory history;
    long liveTileCount;

    /** The variable's part of {@link #tableHeapBytes}. */
    long chargedBytes;

    /** The ascending versions at which the variable alternately appeared and disappeared. */
    final List<Long> transitionVersions = new ArrayList<>();

    Variable(VariableStats stats, VariableHistory history) {
      this.stats = stats;
      this.history = history;
    }

    boolean existsAt(long version) {
      int position = Collections.binarySearch(transitionVersions, version);
      int transitionCount = position >= 0 ? position + 1 : -position - 1;
      return transitionCount % 2 == 1;
    }
  }

  private final DatasetRecord.Builder totals;
  private long cumulativeReadingCount;

  /** Of the variables and the schemas. Any of their keys can differ from file to file. */
  private long tableHeapBytes;

  /** Whether the live tiles have 2^32 readings or more; from the first tile that is not legacy. */
  private final Timeline<Boolean> exceedsUint32 = new Timeline<>();

  private final Map<String, Variable> variables = new TreeMap<>();

  /** The distinct schemas; a tile stores the index of its own. */
  private final List<TileSchema> schemas = new ArrayList<>();

  private final Map<TileSchema, Integer> schemaIds = new HashMap<>();
  private final LegacyClassTable legacyClasses = new LegacyClassTable();
  private final LiveSources sources = new LiveSources();

  /** The one schema id that {@link #replaceSourceSchema} gave to each of these live tiles. */
  private final LegacyClassTable legacySourceSchemaIds = new LegacyClassTable();

  private final DuplicateGroups groups = new DuplicateGroups();
  private @Nullable PendingDeletion pendingDeletion;

  DatasetSummary(String name) {
    totals = DatasetRecord.newBuilder().setName(name);
  }

  DatasetSummary(StoredDataset stored) {
    totals = stored.getTotals().toBuilder();
    cumulativeReadingCount = stored.getCumulativeReadingCount();
    if (stored.hasPendingDeletion()) {
      pendingDeletion = PendingDeletion.load(stored.getPendingDeletion());
    }
    for (StoredVariable storedVariable : stored.getVariablesList()) {
      Variable variable =
          new Variable(
              StatsMessages.fromMessage(storedVariable.getInfo()),
              new VariableHistory(storedVariable));
      variable.liveTileCount = storedVariable.getLiveTileCount();
      variable.transitionVersions.addAll(storedVariable.getTransitionVersionsList());
      variables.put(variable.stats.name(), variable);
      updateCharge(variable);
    }
    stored
        .getCountPeriodsList()
        .forEach(
            period ->
                exceedsUint32.setValue(period.getFirstVersion(), period.getExceedsUint32(), 0));
    stored.getLegacyClassesList().forEach(legacyClasses::load);
    stored.getLegacySourceSchemaIdsList().forEach(legacySourceSchemaIds::load);
    stored
        .getGroupMembersList()
        .forEach(member -> groups.addMember(member.getTileId(), member.getGroupId()));
    for (StoredSchema storedSchema : stored.getSchemasList()) {
      TileSchema schema = TileSchema.load(storedSchema);
      sources.addTiles(internSchema(schema), schema, storedSchema.getLiveTileCount());
    }
  }

  String getName() {
    return totals.getName();
  }

  long estimateHeapBytes() {
    return DATASET_HEAP_BYTES
        + tableHeapBytes
        + groups.estimateHeapBytes()
        + legacyClasses.estimateHeapBytes()
        + legacySourceSchemaIds.estimateHeapBytes();
  }

  private void updateCharge(Variable variable) {
    tableHeapBytes -= variable.chargedBytes;
    variable.chargedBytes =
        VARIABLE_HEAP_BYTES
            + variable.history.estimateHeapBytes()
            + (long) variable.transitionVersions.size() * TRANSITION_HEAP_BYTES;
    tableHeapBytes += variable.chargedBytes;
  }

  long getTileCount() {
    return totals.getTileCount();
  }

  long getDeletedVersion() {
    return totals.getDeletedVersion();
  }

  /** The {@code version} 0 undoes the deletion. */
  void setDeletedVersion(long version) {
    totals.setDeletedVersion(version);
  }

  @Nullable PendingDeletion getPendingDeletion() {
    return pendingDeletion;
  }

  void setPendingDeletion(@Nullable PendingDeletion deletion) {
    pendingDeletion = deletion;
  }

  boolean isDeletedAt(long version) {
    return getDeletedVersion() != 0 && getDeletedVersion() <= version;
  }

  long getReadingCount() {
    return totals.getReadingCount();
  }

  /** Includes the tiles that have been replaced or deleted. */
  long getCumulativeReadingCount() {
    return cumulativeReadingCount;
  }

  /**
   * Returns whether {@code info} and all tiles that ever had its variable have at most one value.
   */
  boolean isConstantWith(VariableInfo info) {
    if (!variables.containsKey(info.getName())) {
      return info.getMin() >= info.getMax();
    }
    VariableStats stats = Objects.requireNonNull(variables.get(info.getName())).stats;
    return Math.min(stats.min(), info.getMin()) >= Math.max(stats.max(), info.getMax());
  }

  boolean isConstant(String name) {
    VariableStats stats = Objects.requireNonNull(variables.get(name)).stats;
    return stats.min() >= stats.max();
  }

  DuplicateGroups getGroups() {
    return groups;
  }

  List<String> getVariableNames(TileDetails tile) {
    return getSchema(tile).variableNames();
  }

  /**
   * Returns an upper bound of the tile's values of a variable, which is infinite without a class.
   */
  double getClassMax(Tile tile, String name) {
    TileDetails details = tile.getDetails();
    int index = getVariableNames(details).indexOf(name);
    return tile.isLive() && index >= 0 && details.positionHash().isPresent()
        ? Objects.requireNonNull(variables.get(name))
            .history
            .getClassMax(details.classIds().get(index))
        : Double.POSITIVE_INFINITY;
  }

  TileSchema getSchema(TileDetails tile) {
    return schemas.get(tile.schemaId());
  }

  void checkSources(CommitTile tile, List<Tile> endedTiles) {
    sources.checkSources(
        tile.getMetadata().getSourcesList(),
        endedTiles.stream().map(this::getSourceSchema).toList());
  }

  /**
   * Returns whether {@code uploadSources} give a name a group or label, and either {@code tile} has
   * fewer of those or no live tile records that one.
   */
  boolean hasUnrecordedSources(Tile tile, List<VariableSource> uploadSources) {
    boolean hasSources =
        countQualifiedSources(getSourceSchema(tile).sources())
            >= countQualifiedSources(uploadSources);
    return uploadSources.stream()
        .filter(variable -> Sources.hasGroupOrLabel(variable.getSource()))
        .anyMatch(variable -> !hasSources || !sources.hasSource(variable));
  }

  /**
   * Rejects contradicting {@code uploadSources}, and returns whether the live {@code tile} has
   * fewer groups or labels.
   */
  boolean checkNewSources(Tile tile, List<VariableSource> uploadSources) {
    sources.checkSources(uploadSources, List.of());
    return countQualifiedSources(getSourceSchema(tile).sources())
        < countQualifiedSources(uploadSources);
  }

  void setSources(Tile tile, List<VariableSource> uploadSources) {
    TileSchema stored = getSourceSchema(tile);
    replaceSourceSchema(
        tile,
        new TileSchema(
            stored.variableNames(),
            List.copyOf(uploadSources),
            stored.coordinateNames(),
            stored.declarations()));
  }

  /** See {@link CommitPolicy#hasNewDeclarations}. */
  boolean hasNewDeclarations(Tile tile, List<VariableDeclaration> declarations) {
    return getSourceSchema(tile).declarations().isEmpty()
        && sources.isExtendedBy(Declarations.create(declarations, List.of()));
  }

  void setDeclarations(Tile tile, List<VariableDeclaration> declarations) {
    TileSchema stored = getSourceSchema(tile);
    replaceSourceSchema(
        tile,
        new TileSchema(
            stored.variableNames(),
            stored.sources(),
            stored.coordinateNames(),
            List.copyOf(declarations)));
  }

  private void replaceSourceSchema(Tile tile, TileSchema schema) {
    TileSchema stored = getSourceSchema(tile);
    int schemaId = internSchema(schema);
    sources.addTiles(internSchema(stored), stored, -1);
    legacySourceSchemaIds.addTile(tile.getVersion(), List.of(schemaId));
    sources.addTiles(schemaId, schema, 1);
  }

  /** A source with a detail counts twice, so that a rerun records the details that a tile lacks. */
  private static long countQualifiedSources(List<VariableSource> variables) {
    return variables.stream()
        .map(VariableSource::getSource)
        .filter(Sources::hasGroupOrLabel)
        .mapToLong(source -> Sources.hasDetail(source) ? 2 : 1)
        .sum();
  }

  void checkDeclarations(CommitTile tile, List<Tile> endedTiles) {
    sources.checkDeclarations(
        Declarations.create(
            tile.getMetadata().getDeclarationsList(), tile.getMetadata().getSourcesList()),
        endedTiles.stream().map(this::getSourceSchemaId).toList());
  }

  private TileSchema getSourceSchema(Tile liveTile) {
    return schemas.get(getSourceSchemaId(liveTile));
  }

  private int getSourceSchemaId(Tile liveTile) {
    List<Integer> recordedIds = legacySourceSchemaIds.findIds(liveTile.getVersion());
    return recordedIds == null ? liveTile.getDetails().schemaId() : recordedIds.getFirst();
  }

  /**
   * Rejects a tile whose units differ from those of the live tiles other than {@code endedTiles},
   * unless it relabels the variable of an ended tile.
   */
  void checkUnits(CommitTile tile, List<TileDetails> endedTiles) {
    for (VariableInfo info : tile.getVariablesList()) {
      Variable variable = variables.get(info.getName());
      if (variable == null) {
        continue;
      }
      List<Integer> endedClassIds = new ArrayList<>();
      long endedLegacyTileCount = 0;
      for (TileDetails ended : endedTiles) {
        int index = getVariableNames(ended).indexOf(info.getName());
        if (index >= 0 && ended.positionHash().isPresent()) {
          endedClassIds.add(ended.classIds().get(index));
        } else if (index >= 0) {
          endedLegacyTileCount++;
        }
      }
      boolean isRelabelled =
          endedClassIds.size() + endedLegacyTileCount > 0
              && tile.getMetadata().getRelabelledNamesList().contains(info.getName());
      if (!isRelabelled
          && !variable.history.acceptsUnits(info.getUnits(), endedClassIds, endedLegacyTileCount)) {
        throw createUnitsConflict(info, variable.history.getRequiredUnits());
      }
    }
  }

  /** Rejects a tile with units beside legacy tiles without any, which {@link #checkUnits} omits. */
  void checkUnitlessLegacyTiles(CommitTile tile, List<TileDetails> endedTiles) {
    for (VariableInfo info : tile.getVariablesList()) {
      Variable variable = variables.get(info.getName());
      List<TileDetails> endedOwners =
          endedTiles.stream()
              .filter(ended -> getVariableNames(ended).contains(info.getName()))
              .toList();
      boolean isRelabelled =
          !endedOwners.isEmpty()
              && tile.getMetadata().getRelabelledNamesList().contains(info.getName());
      if (variable != null
          && !isRelabelled
          && variable.history.countUnitlessLegacyTiles()
              > endedOwners.stream().filter(ended -> ended.positionHash().isEmpty()).count()
          && !Units.parse(info.getUnits()).isSameUnit(Units.parse(""))) {
        throw createUnitsConflict(info, "");
      }
    }
  }

  private KelvinException createUnitsConflict(VariableInfo info, String requiredUnits) {
    return Rejections.create(
        ErrorCode.CONFLICT,
        "variable %s has %s, but %s in dataset %s; convert the file, omit the variable with"
            + " --variables, use another dataset or, if only the label is wrong, set it with"
            + " --units VARIABLE=UNITS. To relabel the dataset, ingest all its files with --units and --replace",
        Json.describe(info.getName()),
        describeUnits(info.getUnits()),
        describeUnits(requiredUnits),
        Json.describe(getName()));
  }

  /**
   * Rejects a query of variables whose legacy tiles differ in units, from each other or the rest.
   */
  void checkLegacyUnits(List<String> variableNames, long version) {
    for (String name : variableNames) {
      VariableHistory history = Objects.requireNonNull(variables.get(name)).history;
      if (history.hasMixedLegacyUnits(version)) {
        throw Rejections.create(
            ErrorCode.INVALID_QUERY,
            "at snapshot_version %d the tiles of dataset %s have different units for variable %s, which"
                + " an earlier release accepted; delete the tiles with other units, ingest converted"
                + " files with --replace or, if only the label is wrong, ingest them with --units"
                + " VARIABLE=UNITS and --replace",
            version,
            Json.describe(getName()),
            Json.describe(name));
      }
      if (history.hasUnknownLegacyUnits(version)) {
        throw Rejections.create(
            ErrorCode.UNAVAILABLE,
            "the leader has not yet read the units of variable %s from every tile that an earlier release"
                + " stored in dataset %s; retry, or restore or delete the tiles without a replica",
            Json.describe(name),
            Json.describe(getName()));
      }
    }
  }

  private static String describeUnits(String units) {
    return units.isEmpty() ? "no units" : "the units \"" + units + "\"";
  }

  /** Returns the {@link TileDetails#omittedUnits} of a tile that is about to be added. */
  SortedMap<Integer, String> findOmittedUnits(CommitTile tile) {
    SortedMap<Integer, String> unitsByIndex = new TreeMap<>();
    for (int index = 0; tile.hasPositionHash() && index < tile.getVariablesCount(); index++) {
      VariableInfo info = tile.getVariables(index);
      Variable variable = variables.get(info.getName());
      if (variable != null && variable.history.exceedsEpochLimit(info.getUnits())) {
        unitsByIndex.put(index, info.getUnits());
      }
    }
    return unitsByIndex;
  }

  /**
   * Adds a live tile, and returns {@link TileDetails#classIds}.
   *
   * @param omittedIndexes of the variables whose classes omit the epoch
   */
  List<Integer> addTile(
      CommitTile tile,
      Set<Integer> omittedIndexes,
      @Nullable Bounds bounds,
      long version,
      long oldestVersion) {
    if (tile.hasPositionHash()) {
      startCountHistory();
    }
    int schemaId = internSchema(tile);
    sources.addTiles(schemaId, schemas.get(schemaId), 1);
    cumulativeReadingCount += tile.getReadingCount();
    addToTotals(1, tile.getReadingCount(), tile.getLength());
    if (bounds != null) {
      Bounds extent = totals.hasExtent() ? bounds.union(getBounds(totals.getExtent())) : bounds;
      totals.setExtent(
          TileSection.newBuilder()
              .setBox(PackedBox.pack(extent))
              .setMinTimeMillis(extent.minTimeMillis())
              .setMaxTimeMillis(extent.maxTimeMillis()));
    }
    recordReadingCount(version, oldestVersion);
    List<Integer> classIds = new ArrayList<>();
    for (VariableInfo info : tile.getVariablesList()) {
      VariableStats stats = StatsMessages.fromMessage(info);
      Variable variable = variables.get(stats.name());
      if (variable == null) {
        variable = new Variable(stats, new VariableHistory(stats.name()));
        variables.put(stats.name(), variable);
      } else {
        variable.stats = variable.stats.merge(stats);
      }
      if (variable.liveTileCount++ == 0) {
        variable.transitionVersions.add(version);
      }
      if (tile.hasPositionHash()) {
        classIds.add(variable.history.addTile(stats, omittedIndexes.contains(classIds.size())));
      } else {
        variable.history.addLegacyTile(stats);
      }
      variable.history.recordPeriod(version, oldestVersion);
      updateCharge(variable);
    }
    return classIds;
  }

  /** The versions that only legacy tiles made keep the type that they have had. */
  private void startCountHistory() {
    if (exceedsUint32.isEmpty()) {
      exceedsUint32.setValue(0, cumulativeReadingCount > MAX_UINT32, 0);
    }
  }

  boolean hasUnclassifiedTiles() {
    return variables.values().stream()
        .anyMatch(variable -> variable.history.hasUnclassifiedTiles());
  }

  boolean isUnclassified(Tile tile) {
    return tile.isLive()
        && tile.getDetails().positionHash().isEmpty()
        && !legacyClasses.containsTile(tile.getVersion());
  }

  /** Classifies a legacy tile for the versions from {@code nextVersion} on; see ClassifyTiles. */
  void classifyTile(Tile tile, List<VariableInfo> infos, long nextVersion, long oldestVersion) {
    if (!isUnclassified(tile)
        || !getVariableNames(tile.getDetails())
            .equals(infos.stream().map(VariableInfo::getName).toList())) {
      return;
    }
    startCountHistory();
    recordReadingCount(nextVersion, oldestVersion);
    List<Integer> classIds = new ArrayList<>();
    for (VariableInfo info : infos) {
      Variable variable = Objects.requireNonNull(variables.get(info.getName()));
      classIds.add(variable.history.classifyLegacyTile(StatsMessages.fromMessage(info)));
      variable.history.recordPeriod(nextVersion, oldestVersion);
      updateCharge(variable);
    }
    legacyClasses.addTile(tile.getVersion(), classIds);
  }

  /** Removes a live tile. A replacement with the same version must have been added before. */
  void removeTile(TileDetails tile, long version, long endVersion, long oldestVersion) {
    List<Integer> legacyClassIds = legacyClasses.removeTile(version);
    List<Integer> recordedIds = legacySourceSchemaIds.removeTile(version);
    int sourceSchemaId = recordedIds == null ? tile.schemaId() : recordedIds.getFirst();
    sources.addTiles(sourceSchemaId, schemas.get(sourceSchemaId), -1);
    addToTotals(-1, -tile.readingCount(), -tile.length());
    recordReadingCount(endVersion, oldestVersion);
    List<String> names = getVariableNames(tile);
    for (int index = 0; index < names.size(); index++) {
      Variable variable = Objects.requireNonNull(variables.get(names.get(index)));
      variable.history.recordMixedLegacyUnits(endVersion);
      if (tile.positionHash().isPresent()) {
        variable.history.removeTile(tile.classIds().get(index), tile.omittedUnits().get(index));
      } else {
        variable.history.removeLegacyTile(
            legacyClassIds == null ? null : legacyClassIds.get(index));
      }
      variable.history.recordPeriod(endVersion, oldestVersion);
      if (--variable.liveTileCount == 0) {
        variable.transitionVersions.add(endVersion);
      }
      updateCharge(variable);
    }
  }

  private void recordReadingCount(long version, long oldestVersion) {
    if (!exceedsUint32.isEmpty()) {
      exceedsUint32.setValue(version, totals.getReadingCount() > MAX_UINT32, oldestVersion);
    }
  }

  static Bounds getBounds(TileSection section) {
    return PackedBox.unpack(
        section.getBox(), section.getMinTimeMillis(), section.getMaxTimeMillis());
  }

  private void addToTotals(int tileCount, long readingCount, long byteCount) {
    totals
        .setTileCount(totals.getTileCount() + tileCount)
        .setReadingCount(totals.getReadingCount() + readingCount)
        .setStoredBytes(totals.getStoredBytes() + byteCount);
  }

  /** Returns the schema id of {@code tile}. */
  int internSchema(CommitTile tile) {
    return internSchema(TileSchema.of(tile));
  }

  private int internSchema(TileSchema schema) {
    return schemaIds.computeIfAbsent(
        schema,
        _ -> {
          schemas.add(schema);
          tableHeapBytes += schema.estimateHeapBytes();
          return schemas.size() - 1;
        });
  }

  /**
   * Adds to {@code spec} the bounds of lat, lon and the named variables, which must exist. What
   * decides the types and units of the result comes from the tiles of its snapshot alone.
   */
  void addStats(List<String> variableNames, QuerySpec.Builder spec) {
    long version = spec.getSnapshotVersion();
    for (String name : variableNames) {
      Variable variable = variables.get(name);
      if (variable == null || !variable.existsAt(version)) {
        if (FootprintColumns.NAMES.contains(name)) {
          throw createFootprintsError("dataset " + Json.describe(getName()));
        }
        throw Rejections.create(
            ErrorCode.INVALID_QUERY,
            "dataset %s has no variable %s at snapshot_version %d; its variables are [%s]",
            Json.describe(getName()),
            Json.describe(name),
            version,
            variables.values().stream()
                .filter(candidate -> candidate.existsAt(version))
                .map(candidate -> candidate.stats.name())
                .filter(known -> !VariableStats.isInternalName(known))
                .collect(Collectors.joining(", ")));
      }
      if (variable.history.getPeriod(version).hasMixedUnits()) {
        throw Rejections.create(
            ErrorCode.INVALID_QUERY,
            "at snapshot_version %d only some tiles of dataset %s have the new units of variable %s;"
                + " ingest its other files with --units and --replace, or query an earlier snapshot",
            version,
            Json.describe(getName()),
            Json.describe(name));
      }
      if (variable.history.getPeriod(version).hasMixedEpochs()) {
        throw Rejections.create(
            ErrorCode.INVALID_QUERY,
            "the tiles of dataset %s count variable %s from different instants, so its values cannot"
                + " be combined; use the variable time instead",
            Json.describe(getName()),
            Json.describe(name));
      }
    }
    Set<String> names = new TreeSet<>(variableNames);
    names.add(Expression.LATITUDE);
    names.add(Expression.LONGITUDE);
    names.add(CoarseCoordinates.LAT_NAME);
    names.add(CoarseCoordinates.LON_NAME);
    long readingCount =
        exceedsUint32.findValue(version).orElse(true)
            ? cumulativeReadingCount
            : Math.min(cumulativeReadingCount, MAX_UINT32);
    spec.setDatasetReadingCount(readingCount);
    for (String name : names) {
      Variable variable = variables.get(name);
      if (variable != null) {
        // The planner divides the bytes by the reading count.
        long storedBytes =
            readingCount == cumulativeReadingCount
                ? variable.stats.storedBytes()
                : (long)
                    ((double) variable.stats.storedBytes() / cumulativeReadingCount * readingCount);
        spec.addVariables(
            StatsMessages.toMessage(variable.history.getPeriod(version).stats()).toBuilder()
                .setStoredBytes(storedBytes));
      }
    }
  }

  static KelvinException createFootprintsError(String subject) {
    return Rejections.create(
        ErrorCode.INVALID_QUERY,
        "%s has no footprints in this snapshot; ingest the files again with --footprints --replace,"
            + " or remove \"footprints\" from the query",
        subject);
  }

  DatasetRecord toRecord() {
    DatasetRecord.Builder record = totals.clone().addAllSources(sources.listSources());
    variables.values().stream()
        .filter(variable -> variable.liveTileCount > 0)
        .filter(variable -> !VariableStats.isInternalName(variable.stats.name()))
        .map(
            variable ->
                variable.stats.withUnits(
                    variable.history.getPeriod(Long.MAX_VALUE).stats().units()))
        .forEach(stats -> record.addVariables(StatsMessages.toMessage(stats)));
    return record.build();
  }

  StoredDataset.Builder save() {
    StoredDataset.Builder stored =
        StoredDataset.newBuilder()
            .setTotals(totals.build())
            .addAllGroupMembers(groups.save())
            .addAllLegacyClasses(legacyClasses.save())
            .setCumulativeReadingCount(cumulativeReadingCount);
    if (pendingDeletion != null) {
      stored.setPendingDeletion(pendingDeletion.save());
    }
    for (Variable variable : variables.values()) {
      variable.history.save(
          stored
              .addVariablesBuilder()
              .setInfo(StatsMessages.toMessage(variable.stats))
              .setLiveTileCount(variable.liveTileCount)
              .addAllTransitionVersions(variable.transitionVersions));
    }
    exceedsUint32
        .getValuesByFirstVersion()
        .forEach(
            (version, value) ->
                stored.addCountPeriodsBuilder().setFirstVersion(version).setExceedsUint32(value));
    for (int id = 0; id < schemas.size(); id++) {
      stored.addSchemas(schemas.get(id).save().setLiveTileCount(sources.getTileCount(id)));
    }
    return stored.addAllLegacySourceSchemaIds(legacySourceSchemaIds.save());
  }
}
