package io.kelvin.catalog;

import io.kelvin.protocol.proto.PinRecord;
import io.kelvin.protocol.proto.StoredPins;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The pins of one dataset, and the versions whose tiles it still has. A <em>held</em> version is
 * that of a pin, or of an open query that was accepted on a pin. See journal/pins.md.
 */
final class SnapshotPins {
  private final Map<String, PinRecord> pinsByName = new TreeMap<>();
  private NavigableSet<Long> heldVersions = new TreeSet<>();
  private long oldestCompleteVersion;

  /** Returns whether one of {@code versions} sees the ended {@code tile}. */
  static boolean isVisible(Tile tile, NavigableSet<Long> versions) {
    Long version = versions.ceiling(tile.getVersion());
    return version != null && version < tile.getEndVersion();
  }

  /** Returns the pins in order of name. */
  List<PinRecord> getPins() {
    return List.copyOf(pinsByName.values());
  }

  int getPinCount() {
    return pinsByName.size();
  }

  @Nullable PinRecord findPin(String name) {
    return pinsByName.get(name);
  }

  boolean isPinned(long version) {
    return heldVersions.contains(version)
        && pinsByName.values().stream().anyMatch(pin -> pin.getVersion() == version);
  }

  void addPin(PinRecord pin) {
    pinsByName.put(pin.getName(), pin);
    heldVersions.add(pin.getVersion());
  }

  /** Its version stays held until {@link #resetHeldVersions}. */
  void removePin(String name) {
    pinsByName.remove(name);
  }

  /** The caller must not change them. */
  NavigableSet<Long> getHeldVersions() {
    return heldVersions;
  }

  /** Replaces the set that {@link #getHeldVersions} returns. */
  void resetHeldVersions(Collection<Long> queryVersions) {
    heldVersions = new TreeSet<>(queryVersions);
    pinsByName.values().forEach(pin -> heldVersions.add(pin.getVersion()));
  }

  /** Returns the lowest version that a query can have, if retention starts at {@code version}. */
  long extendOldestVersion(long version) {
    return heldVersions.isEmpty() ? version : Math.min(version, heldVersions.first());
  }

  /** Returns whether no tile that {@code version} sees has been purged. */
  boolean isComplete(long version) {
    return version >= oldestCompleteVersion || heldVersions.contains(version);
  }

  /** Records that the versions below {@code endVersion} can lack a tile, unless they are held. */
  void recordPurge(long endVersion) {
    oldestCompleteVersion = Math.max(oldestCompleteVersion, endVersion);
  }

  StoredPins save() {
    return StoredPins.newBuilder()
        .addAllPins(pinsByName.values())
        .addAllHeldVersions(heldVersions)
        .setOldestCompleteVersion(oldestCompleteVersion)
        .build();
  }

  void load(StoredPins stored) {
    stored.getPinsList().forEach(this::addPin);
    heldVersions.addAll(stored.getHeldVersionsList());
    recordPurge(stored.getOldestCompleteVersion());
  }
}
