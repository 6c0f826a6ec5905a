package io.kelvin.synthetic;

/** How the readings of synthetic tiles are placed. */
public enum Layout {
  /** Five minutes of a polar orbiter's cross-track scanner per tile; always global. */
  SWATH,
  /** Scattered points, each with its own time, of uniform density over the box. */
  POINTS,
  /** Regular latitude-longitude grids, with one time per tile, that together cover the box. */
  GRID,
  /** Swath-like patches, with coordinates per reading, of uniform density over the box. */
  UNIFORM
}
