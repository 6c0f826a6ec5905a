package io.kelvin.catalog;

import static io.kelvin.catalog.TestCatalog.DATASET;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.proto.AdoptSegments;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.SwapFiles;
import io.kelvin.protocol.proto.TileRecord;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A segment has the tiles "moved", which counts in its own file, and "deleted". */
final class MovedMemberPurgeTest {
  private final TestCatalog catalog = TestCatalog.createAtLevel(FeatureLevels.TILE_MOVES, 3);
  private long segmentId;

  @BeforeEach
  void moveTileOutOfSegment() {
    TileRecord moved = catalog.replaceTile("moved", "content-1");
    TileRecord deleted = catalog.replaceTile("deleted", "content-2");
    SwapFiles.Output.Builder output =
        catalog.createOutput(
            Map.of(
                moved.getVersion(), moved.getReadingCount(),
                deleted.getVersion(), deleted.getReadingCount()));
    segmentId = output.getContent().getBlobId();
    catalog.swapFiles(
        catalog.createSwap(List.of(moved.getBlobId(), deleted.getBlobId())).addOutputs(output));
    AdoptSegments.Builder command = AdoptSegments.newBuilder().setDataset(DATASET);
    command.addMovesBuilder().setMemberVersion(moved.getVersion());
    catalog.apply(Command.newBuilder().setMoveTiles(command));
    catalog.releaseFiles(catalog.state.getVersion());
  }

  @Test
  void purgeLeavesTheSegmentToARelease() throws IOException {
    assertFalse(purgeTile("deleted").contains(segmentId));
    catalog.reloadState();
    assertEquals(
        List.of(segmentId),
        catalog
            .releaseFiles(catalog.state.getFileLayout(DATASET).getVersion())
            .getPurgedTilesList()
            .stream()
            .map(TileRecord::getBlobId)
            .toList());
  }

  @Test
  void purgeKeepsTheSegmentIfASwapHasRetiredIt() {
    TileRecord deleted = catalog.state.findLiveTile(DATASET, "deleted").orElseThrow();
    catalog.swapFiles(
        catalog
            .createSwap(List.of(segmentId))
            .addOutputs(
                catalog.createOutput(Map.of(deleted.getVersion(), deleted.getReadingCount()))));
    purgeTile("deleted");
    assertTrue(catalog.state.findSegment(segmentId).isPresent());
  }

  @Test
  void purgeOfTheLastTileOfTheDatasetRemovesTheSegment() {
    purgeTile("deleted");
    assertTrue(purgeTile("moved").contains(segmentId));
    assertEquals(0, catalog.state.countTiles(_ -> true));
  }

  private List<Long> purgeTile(String tileId) {
    catalog.deleteTile(tileId, "deletion-" + tileId);
    catalog.timeMillis += 10_000;
    return catalog.expire(0);
  }
}
