package io.kelvin.catalog;

import java.util.List;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;

/**
 * Limits a search of the indexes to the newest of the other runs: the tiles that differ from an
 * upload in a constant coordinate whose name is no level's. The older ones would not be read, so
 * they are not decoded either.
 */
record RunSearch(TileTable tiles, DuplicateJudge judge, TileProfile upload) {
  /**
   * Returns the results of {@code search} that are no other runs, and at least {@code minRunCount}
   * other runs that may be duplicates, if there are that many.
   *
   * @param search returns the tiles whose handles its argument accepts
   */
  List<Tile> findTiles(Function<IntPredicate, List<Tile>> search, int minRunCount) {
    LevelFilter sameRun = new LevelFilter(tiles, judge.getLevels().mapRunHashes(upload));
    LongStream.Builder runVersions = LongStream.builder();
    List<Tile> found =
        search.apply(
            handle -> {
              boolean isSameRun = sameRun.includesHandle(handle);
              if (!isSameRun) {
                runVersions.add(tiles.getVersion(handle));
              }
              return isSameRun;
            });
    // Several indexes list the same tile, so a count of versions is only an upper bound.
    long[] versions = runVersions.build().sorted().toArray();
    int startIndex = versions.length;
    for (int count = 2 * minRunCount;
        startIndex > 0 && countOtherRuns(found, sameRun) < minRunCount;
        count *= 2) {
      startIndex = Math.max(0, versions.length - count);
      long minVersion = versions[startIndex];
      found =
          search.apply(
              handle -> tiles.getVersion(handle) >= minVersion || sameRun.includesHandle(handle));
    }
    return found;
  }

  private long countOtherRuns(List<Tile> found, LevelFilter sameRun) {
    return found.stream()
        .mapToInt(Tile::getHandle)
        .distinct()
        .filter(handle -> !sameRun.includesHandle(handle))
        .mapToObj(handle -> TileProfile.ofTile(tiles, tiles.getTile(handle)))
        .filter(run -> !run.getTileId().equals(upload.getTileId()))
        .filter(run -> judge.mayBeDuplicates(upload, run))
        .count();
  }
}
