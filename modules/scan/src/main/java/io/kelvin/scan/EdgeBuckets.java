package io.kelvin.scan;

import io.kelvin.core.BucketFilter;
import io.kelvin.core.GeographicMapping;
import io.kelvin.format.BucketRange;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the buckets of a refined coordinate that a grid's cell edges cut. In any other bucket, a
 * coordinate and the centre of its quantum are in the same cell, or both outside the grid.
 */
final class EdgeBuckets {
  /** Exceeds the edge tolerance and the rounding errors of the mappings, which are under 5e-12. */
  private static final double MARGIN_DEGREES = 1e-9;

  private EdgeBuckets() {}

  static BucketFilter selectLatitudes(GeographicMapping grid, BucketRange buckets) {
    List<BucketFilter.Term> terms = new ArrayList<>();
    addTerm(buckets, grid.south(), grid.north() - grid.south(), grid.getRowScale(), terms);
    return BucketFilter.ofTerms(terms);
  }

  static BucketFilter selectLongitudes(GeographicMapping grid, BucketRange buckets) {
    List<BucketFilter.Term> terms = new ArrayList<>();
    for (int shift = -720; shift <= 360; shift += 360) {
      addTerm(buckets, grid.west() + shift, grid.span(), grid.getColumnScale(), terms);
    }
    return BucketFilter.ofTerms(terms);
  }

  /** Adds the term of an axis with {@code scale} cells per degree, if it reaches the buckets. */
  private static void addTerm(
      BucketRange buckets,
      double origin,
      double extent,
      double scale,
      List<BucketFilter.Term> terms) {
    double startOffset = buckets.getStartDegrees(0) - origin;
    double endOffset = buckets.getStartDegrees(buckets.count()) - origin;
    if (endOffset >= -MARGIN_DEGREES && startOffset <= extent + MARGIN_DEGREES) {
      terms.add(
          BucketFilter.Term.aroundIntegers(
              startOffset * scale,
              buckets.getWidthDegrees() * scale,
              MARGIN_DEGREES * scale,
              buckets.count()));
    }
  }
}
