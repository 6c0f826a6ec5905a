package io.kelvin.ingest.source;

/**
 * An axis of a variable. Dimensions of equal name and length are the same, in whichever group.
 *
 * @param name the name, or empty in an HDF5 dataset without dimension scales
 */
public record Dimension(String name, long length) {
  public boolean isAnonymous() {
    return name.isEmpty();
  }

  @Override
  public String toString() {
    return isAnonymous() ? Long.toString(length) : name + "=" + length;
  }
}
