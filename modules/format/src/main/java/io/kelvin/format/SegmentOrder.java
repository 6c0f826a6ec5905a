package io.kelvin.format;

import io.kelvin.core.Bounds;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Orders the chunks of a segment by UTC day and then along a Hilbert curve, and cuts them into
 * sections. A time range is then one run of each column; see journal/full-reads.md. Within a
 * section and a day, the chunks of one schema are adjacent, so that a scan rarely changes its view.
 */
final class SegmentOrder {
  private static final int SECTION_READING_COUNT = 1 << 20;
  private static final int AXIS_BITS = 16;
  private static final long DAY_MILLIS = 86_400_000;

  /** One chunk of an input. */
  record Source(SegmentInput input, int chunk, int schema) {
    TileIndex getIndex() {
      return input.index();
    }
  }

  private record SortKey(Source source, long day, long position, long timeMillis) {}

  final List<Source> chunks = new ArrayList<>();
  final List<Integer> sectionEnds = new ArrayList<>();

  SegmentOrder(List<Source> sources) {
    sources.stream()
        .map(SegmentOrder::createSortKey)
        .sorted(
            Comparator.comparingLong(SortKey::day)
                .thenComparingLong(SortKey::position)
                .thenComparingLong(SortKey::timeMillis))
        .forEachOrdered(key -> chunks.add(key.source()));
    long totalCount = sources.stream().mapToLong(SegmentOrder::getReadingCount).sum();
    int sectionCount =
        Math.clamp(
            totalCount / SECTION_READING_COUNT,
            TileSummary.MAX_SECTION_COUNT,
            SegmentTable.MAX_SECTION_COUNT);
    long readingCount = 0;
    for (int start = 0, end = 1; end <= chunks.size(); end++) {
      long section = readingCount * sectionCount / totalCount;
      readingCount += getReadingCount(chunks.get(end - 1));
      if (readingCount * sectionCount / totalCount > section) {
        chunks
            .subList(start, end)
            .sort(Comparator.comparingLong(SegmentOrder::getDay).thenComparingInt(Source::schema));
        sectionEnds.add(end);
        start = end;
      }
    }
  }

  private static long getReadingCount(Source source) {
    return source.getIndex().getReadingCount(source.chunk());
  }

  private static long getDay(Source source) {
    return Math.floorDiv(source.getIndex().getBounds(source.chunk()).minTimeMillis(), DAY_MILLIS);
  }

  private static SortKey createSortKey(Source source) {
    Bounds bounds = source.getIndex().getBounds(source.chunk());
    double lon = LongitudeRange.wrapLongitude((bounds.west() + bounds.east()) / 2);
    double lat = (bounds.south() + bounds.north()) / 2;
    long position = HilbertCurve.getPosition(toCell(lon + 180), toCell(lat + 90), AXIS_BITS);
    return new SortKey(source, getDay(source), position, bounds.minTimeMillis());
  }

  private static int toCell(double degrees) {
    return Math.clamp((long) (degrees / 360 * (1 << AXIS_BITS)), 0, (1 << AXIS_BITS) - 1);
  }
}
