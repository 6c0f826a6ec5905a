package io.kelvin.catalog;

/** Why two tiles are duplicates. */
public enum DuplicateMatch {
  /** One of them is lost, so the comparison that could exclude it is impossible. */
  UNREADABLE("overlaps it, and has no replica to compare"),
  SAME_INSTRUMENT("is from the same platform and instrument, and covers the same area and time"),
  SAME_GRANULE("states the same orbit or scene, and covers the same area and time"),
  NEAR_POSITIONS("has the same shape and nearly the same positions and times"),
  REPEATED_READINGS("has some of the same readings, with the same positions, times and values"),
  REPEATED_STEPS("has several of the same time steps, with the same positions and values"),
  SAME_VALUES(
      "has the same positions, times and values, and differs only in a coordinate that is no level"),
  SHARED_READINGS("has nearly the same positions and times in over half of the smaller tile"),
  SAME_POSITIONS("has the same positions and times");

  private final String description;

  DuplicateMatch(String description) {
    this.description = description;
  }

  /** Returns a phrase whose subject is the earlier tile. */
  public String getDescription() {
    return description;
  }

  boolean hasCoincidingReadings() {
    return this == REPEATED_STEPS || this == SHARED_READINGS || this == SAME_POSITIONS;
  }
}
