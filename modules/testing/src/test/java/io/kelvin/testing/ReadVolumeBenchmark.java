package io.kelvin.testing;

import io.kelvin.core.BlockLayout;
import io.kelvin.core.BucketDirectory;
import io.kelvin.core.BucketFilter;
import io.kelvin.core.Query;
import io.kelvin.core.QueryParser;
import io.kelvin.format.TileData;
import io.kelvin.format.TileEncoder;
import io.kelvin.format.TileIndex;
import io.kelvin.format.TileSummary;
import io.kelvin.format.TileValidator;
import io.kelvin.ingest.IngestOptions;
import io.kelvin.ingest.TileReader;
import io.kelvin.scan.ScanPlan;
import io.kelvin.scan.TileScan;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Sums the bytes that the queries of an archive day select, by dataset and column, without caches
 * or shared scans. A tile's index counts once for each section that a query reaches.
 *
 * <p>Arguments: the archive's directory, and n to sample every n-th tile.
 */
public final class ReadVolumeBenchmark {
  private record PlannedQuery(Query query, ScanPlan plan) {}

  private final List<PlannedQuery> queries = new ArrayList<>();
  private final BucketDirectory directory = new BucketDirectory();
  private final Map<String, Long> bytesByColumn = new TreeMap<>();
  private long scannedCount;
  private long storedBytes;

  private ReadVolumeBenchmark(Path queryDirectory, String dataset) throws IOException {
    for (Path file : listFiles(queryDirectory)) {
      Query query = QueryParser.parse(Files.readString(file));
      if (query.dataset().equals(dataset)) {
        queries.add(
            new PlannedQuery(query, new ScanPlan(query, new BlockLayout(query.grid(), 8, 8, 1))));
      }
    }
  }

  public static void main(String[] arguments) throws IOException {
    Path archive = Path.of(arguments[0]);
    int interval = Integer.parseInt(arguments[1]);
    double totalBytes = 0;
    double totalCount = 0;
    for (Path tileDirectory : listFiles(archive.resolve("tiles"))) {
      String dataset = tileDirectory.getFileName().toString();
      List<Path> files = listFiles(tileDirectory);
      List<Path> sample =
          IntStream.range(0, files.size())
              .filter(i -> i % interval == 0)
              .mapToObj(files::get)
              .toList();
      ReadVolumeBenchmark volume = new ReadVolumeBenchmark(archive.resolve("queries"), dataset);
      sample.forEach(file -> volume.addTile(TileReader.read(file, IngestOptions.DEFAULTS)));
      double weight = sumSizes(files) / sumSizes(sample);
      System.out.printf(
          "%s: %.2f GB stored, %.2f billion readings scanned%n",
          dataset,
          weight * (double) volume.storedBytes / 1e9,
          weight * (double) volume.scannedCount / 1e9);
      for (Map.Entry<String, Long> entry : volume.bytesByColumn.entrySet()) {
        double bytes = weight * entry.getValue().doubleValue();
        System.out.printf("  %-16s %7.3f GB%n", entry.getKey(), bytes / 1e9);
        totalBytes += bytes;
      }
      totalCount += weight * (double) volume.scannedCount;
    }
    System.out.printf(
        "total: %.3f GB, %.2f bytes per reading%n", totalBytes / 1e9, totalBytes / totalCount);
  }

  private void addTile(TileData data) {
    ByteBuffer tile = ByteBuffer.wrap(TileEncoder.encode(data).bytes());
    TileIndex index = TileValidator.validate(tile);
    storedBytes += tile.remaining();
    List<TileSummary.Section> sections = index.getSummary().sections();
    for (PlannedQuery planned : queries) {
      TileScan scan = planned.plan().bind(index);
      for (TileSummary.Section section : sections) {
        if (planned.query().grid().intersects(section.bounds())) {
          addBytes("(index)", index.getIndexLength());
        }
      }
      IntStream.range(0, index.getChunkCount())
          .filter(scan::isChunkNeeded)
          .forEach(chunk -> addChunk(tile, index, scan, chunk));
    }
  }

  private void addChunk(ByteBuffer tile, TileIndex index, TileScan scan, int chunk) {
    scannedCount += index.getReadingCount(chunk);
    for (int column : scan.getColumns(chunk)) {
      ByteBuffer bytes = tile.slice(index.getOffset(chunk, column), index.getLength(chunk, column));
      BucketFilter filter = scan.getBucketFilter(chunk, column);
      if (filter.isAll()) {
        addBytes(index.getColumnName(column), bytes.remaining());
      } else {
        addBytes("(buckets)", directory.selectBuckets(bytes, filter).remaining());
      }
    }
  }

  private void addBytes(String column, long byteCount) {
    bytesByColumn.merge(column, byteCount, Long::sum);
  }

  private static double sumSizes(List<Path> files) {
    return files.stream().mapToDouble(file -> (double) file.toFile().length()).sum();
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.sorted().toList();
    }
  }
}
