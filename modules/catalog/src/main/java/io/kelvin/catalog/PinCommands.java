package io.kelvin.catalog;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.protocol.proto.PinRecord;
import io.kelvin.protocol.proto.PinSnapshot;
import io.kelvin.protocol.proto.UnpinSnapshot;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;

/** Applies the commands of pins.proto. A replay runs its checks too, so they are frozen. */
record PinCommands(TileTable tiles, VersionHistory history) {
  static final int MAX_PIN_COUNT = 16_384;

  PinRecord pinSnapshot(PinSnapshot command, long timeMillis, long retentionTimeMillis) {
    DatasetSummary summary = tiles.getUndeletedDataset(command.getDataset()).summary();
    SnapshotPins pins = summary.getPins();
    long version = command.hasVersion() ? command.getVersion() : history.getVersion();
    long requestHash = Hashes.hashRequestId(command.getRequestId());
    PinRecord known = pins.findPin(command.getName());
    if (known != null) {
      if (known.getRequestHash() == requestHash || known.getVersion() == version) {
        return known;
      }
      throw Rejections.create(
          ErrorCode.CONFLICT,
          "snapshot %s of dataset %s already pins version %d; use another name, or unpin it first",
          Json.describe(command.getName()),
          Json.describe(command.getDataset()),
          known.getVersion());
    }
    history.checkVersion(version, pins.isPinned(version), ErrorCode.INVALID_INPUT);
    if (!summary.hasTilesAt(version)) {
      throw Rejections.create(
          ErrorCode.INVALID_INPUT,
          "dataset %s has no tile at version %d",
          Json.describe(command.getDataset()),
          version);
    }
    if (countPins() >= MAX_PIN_COUNT) {
      throw Rejections.create(
          ErrorCode.REFUSED, "the cluster has %d pins, which is the limit", MAX_PIN_COUNT);
    }
    PinRecord pin =
        PinRecord.newBuilder()
            .setName(command.getName())
            .setVersion(version)
            .setUser(command.getUser())
            .setTimeMillis(timeMillis)
            .setRequestHash(requestHash)
            .build();
    pins.addPin(pin);
    history.incrementVersion(retentionTimeMillis);
    return pin;
  }

  void unpinSnapshot(UnpinSnapshot command) {
    Dataset dataset = tiles.getDatasets().get(command.getDataset());
    if (dataset != null) {
      SnapshotPins pins = dataset.summary().getPins();
      PinRecord pin = pins.findPin(command.getName());
      if (pin != null && pin.getVersion() == command.getVersion()) {
        pins.removePin(command.getName());
      }
    }
  }

  /** Returns the version of the snapshot that a query names, or fails with INVALID_QUERY. */
  long getPinnedVersion(String datasetName, String name) {
    List<PinRecord> pins = listPins(datasetName);
    return pins.stream()
        .filter(pin -> pin.getName().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                Rejections.create(
                    ErrorCode.INVALID_QUERY,
                    "dataset %s has no snapshot %s; its pinned snapshots include %s",
                    Json.describe(datasetName),
                    Json.describe(name),
                    pins.stream().map(PinRecord::getName).limit(20).toList()))
        .getVersion();
  }

  List<PinRecord> listPins(String datasetName) {
    Dataset dataset = tiles.getDatasets().get(datasetName);
    return dataset == null ? List.of() : dataset.summary().getPins().getPins();
  }

  /** Lets the next purge take the tiles that neither a pin nor one of its open queries sees. */
  void releaseVersions(Map<String, List<Long>> queryVersionsByDataset) {
    tiles
        .getDatasets()
        .forEach(
            (name, dataset) -> {
              SnapshotPins pins = dataset.summary().getPins();
              NavigableSet<Long> earlierVersions = pins.getHeldVersions();
              if (!earlierVersions.isEmpty()) {
                pins.resetHeldVersions(queryVersionsByDataset.getOrDefault(name, List.of()));
                if (!pins.getHeldVersions().equals(earlierVersions)) {
                  tiles.queueReleasedTiles(dataset, earlierVersions);
                }
              }
            });
  }

  private int countPins() {
    return tiles.getDatasets().values().stream()
        .mapToInt(dataset -> dataset.summary().getPins().getPinCount())
        .sum();
  }
}
