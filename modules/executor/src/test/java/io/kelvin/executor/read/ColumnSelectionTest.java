package io.kelvin.executor.read;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.kelvin.core.BucketFilter;
import io.kelvin.format.TileIndex;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ColumnSelectionTest {
  private static final BucketFilter FIRST = createFilter(0.95);
  private static final BucketFilter SECOND = createFilter(0.45);

  @Test
  void unionHasTheBucketsOfEverySelection() {
    assertEquals(FIRST, uniteSelections(FIRST, FIRST));
    int[] buckets = new int[4];
    uniteSelections(FIRST, SECOND).listBuckets(20, buckets);
    assertArrayEquals(new int[] {0, 5, 10, 15}, buckets);
    assertEquals(BucketFilter.ALL, uniteSelections(FIRST, BucketFilter.ALL, SECOND));
  }

  private static BucketFilter uniteSelections(BucketFilter... filters) {
    List<ColumnSelection> selections =
        Stream.of(filters).map(ColumnSelectionTest::selectFirstEntry).toList();
    return ColumnSelection.computeUnion(selections).tiles.getFirst().getFilter(0);
  }

  private static ColumnSelection selectFirstEntry(BucketFilter filter) {
    return new ColumnSelection.Builder()
        .addColumn(1, FakeStorage.INDEX, 0, TileIndex.LAT_COLUMN, filter)
        .build();
  }

  private static BucketFilter createFilter(double start) {
    return BucketFilter.ofTerms(List.of(BucketFilter.Term.aroundIntegers(start, 0.1, 0, 20)));
  }
}
