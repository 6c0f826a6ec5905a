package io.kelvin.scan;

/** The distinct zones of each of several readings, one reading after another. */
final class ZoneList {
  /** A further reading starts only below this length. */
  private static final int MAX_START = 8 * Page.LENGTH;

  final int[] zones;
  int length;

  private final boolean[] isListed;
  private int readingStart;

  ZoneList(int zoneCount) {
    zones = new int[MAX_START + zoneCount];
    isListed = new boolean[zoneCount];
  }

  void clear() {
    length = 0;
    readingStart = 0;
  }

  boolean isFull() {
    return length >= MAX_START;
  }

  /** Adds a zone of the current reading, unless that has it already. */
  void addZone(int zone) {
    if (!isListed[zone]) {
      isListed[zone] = true;
      zones[length++] = zone;
    }
  }

  void endReading() {
    for (; readingStart < length; readingStart++) {
      isListed[zones[readingStart]] = false;
    }
  }
}
