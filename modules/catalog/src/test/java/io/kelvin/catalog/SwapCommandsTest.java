package io.kelvin.catalog;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import io.kelvin.core.ErrorCode;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.proto.AdoptSegments;
import io.kelvin.protocol.proto.AdvanceWatermark;
import io.kelvin.protocol.proto.BaseRef;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.FileLayout;
import io.kelvin.protocol.proto.ListTilesRequest;
import io.kelvin.protocol.proto.QuerySpec;
import io.kelvin.protocol.proto.RemoveReplicas;
import io.kelvin.protocol.proto.SwapFiles;
import io.kelvin.protocol.proto.TilePage;
import io.kelvin.protocol.proto.TileRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class SwapCommandsTest {
  private static final long READING_COUNT = 16_384;

  private final TestCatalog catalog = TestCatalog.createWithSegments();

  /** Its source has further readings with invalid coordinates, which no chunk stores. */
  private final TileRecord first =
      catalog.commitTile(catalog.createCommit("a", "1").setReadingCount(READING_COUNT + 100));

  private final TileRecord second = catalog.replaceTile("b", "1");

  /** Its first output has half of the first tile, and the other has the rest of both. */
  private final SwapFiles.Builder swap =
      catalog
          .createSwap(List.of(first.getBlobId(), second.getBlobId()))
          .addOutputs(catalog.createOutput(Map.of(1L, READING_COUNT / 2)))
          .addOutputs(catalog.createOutput(Map.of(1L, READING_COUNT / 2, 2L, READING_COUNT)));

  private final List<Long> segmentIds =
      swap.getOutputsList().stream().map(output -> output.getContent().getBlobId()).toList();

  @Test
  void swapStartsTheRetentionOfNoSnapshot() {
    TestCatalog latest = TestCatalog.createAtLevel(FeatureLevels.LAYOUT_ONLY_VERSIONS, 3);
    TileRecord tile = latest.replaceTile("tile", "00");
    latest.swapFiles(
        latest
            .createSwap(List.of(tile.getBlobId()))
            .addOutputs(latest.createOutput(Map.of(tile.getVersion(), tile.getReadingCount()))));
    latest.timeMillis += 60_000;
    latest.expire(1_000);
    assertEquals(tile.getVersion(), latest.state.getOldestVersion());

    long laterVersion = latest.replaceTile("other", "00").getVersion();
    latest.timeMillis += 60_000;
    latest.expire(1_000);
    assertEquals(laterVersion, latest.state.getOldestVersion());
  }

  @Test
  void swapNeedsTheFeatureLevel() {
    TestCatalog earlier = new TestCatalog(3);
    earlier.replaceTile("a", "1");
    earlier.assertRejected(ErrorCode.REFUSED, () -> earlier.swapFiles(swap));
  }

  @Test
  void swapThatLosesOrAddsReadingsIsRejected() {
    assertRejected(ErrorCode.CONFLICT, changed -> changed.removeOutputs(0));
    assertRejected(ErrorCode.CONFLICT, changed -> changed.removeOutputs(1));
    assertRejected(
        ErrorCode.CONFLICT, changed -> changed.addOutputs(catalog.createOutput(Map.of(2L, 1L))));
    assertRejected(
        ErrorCode.CONFLICT,
        changed -> changed.clearInputBlobIds().addInputBlobIds(first.getBlobId()));
    assertRejected(ErrorCode.INVALID_INPUT, changed -> changed.addInputBlobIds(first.getBlobId()));
    assertRejected(ErrorCode.INVALID_INPUT, changed -> changed.addOutputs(changed.getOutputs(0)));
    assertRejected(
        ErrorCode.INVALID_INPUT,
        changed -> changed.getOutputsBuilder(1).getContentBuilder().setMemberVersions(1, 1));
    long foreignId =
        catalog.commitTile(catalog.createCommit("a", "1").setDataset("other")).getBlobId();
    assertRejected(ErrorCode.INVALID_INPUT, changed -> changed.addInputBlobIds(foreignId));
  }

  @Test
  void outputNeedsCurrentCopiesAndAnUnusedBlobId() {
    assertRejected(ErrorCode.FENCED, changed -> changed.setMinCopyCount(3));
    assertRejected(
        ErrorCode.FENCED,
        changed -> changed.getOutputsBuilder(1).getCopiesBuilder(0).setIncarnation(8));
    long usedId = catalog.replaceTile("c", "1").getBlobId();
    assertRejected(
        ErrorCode.FENCED,
        changed -> changed.getOutputsBuilder(1).getContentBuilder().setBlobId(usedId));
    catalog.apply(
        Command.newBuilder()
            .setAdvanceWatermark(AdvanceWatermark.newBuilder().setBlobId(segmentIds.getLast())));
    assertRejected(ErrorCode.FENCED, _ -> {});
  }

  @Test
  void repeatChangesNothingAndASecondCompactionOfTheInputsFails() {
    long version = catalog.swapFiles(swap);
    assertEquals(version, catalog.swapFiles(swap));
    assertEquals(version, catalog.state.getVersion());
    SwapFiles.Builder rival =
        catalog
            .createSwap(List.of(first.getBlobId()))
            .addOutputs(catalog.createOutput(Map.of(1L, READING_COUNT)));
    catalog.assertRejected(ErrorCode.CONFLICT, () -> catalog.swapFiles(rival));

    Map<Long, Long> half = Map.of(1L, READING_COUNT / 2);
    List<Long> inputIds = List.of(segmentIds.getFirst());
    catalog.releaseFiles(
        catalog.swapFiles(catalog.createSwap(inputIds).addOutputs(catalog.createOutput(half))));
    catalog.assertRejected(ErrorCode.CONFLICT, () -> catalog.swapFiles(rival));
    catalog.assertRejected(
        ErrorCode.CONFLICT,
        () ->
            catalog.swapFiles(catalog.createSwap(inputIds).addOutputs(catalog.createOutput(half))));
  }

  @Test
  void earlierLayoutIsListedUntilItsFilesAreReleased() throws IOException {
    QuerySpec earlier = createSpec();
    long version = catalog.swapFiles(swap);
    catalog.reloadState();
    assertEquals(swap.getInputBlobIdsList(), listTiles(earlier).getBlobIdsList());
    assertEquals(segmentIds, listTiles(createSpec()).getBlobIdsList());
    assertEquals(0, catalog.releaseFiles(version - 1).getPurgedTilesCount());
    assertFalse(catalog.state.isCollectable(first.getBlobId()));

    TileRecord released = catalog.releaseFiles(version).getPurgedTiles(0);
    catalog.reloadState();
    assertEquals(first.getReplicaNodeNumbersList(), released.getReplicaNodeNumbersList());
    catalog.assertRejected(ErrorCode.CONFLICT, () -> listTiles(earlier));
    assertTrue(catalog.state.isCollectable(first.getBlobId()));
    assertFalse(catalog.state.isCollectable(segmentIds.getFirst()));
    assertEquals(
        FileLayout.newBuilder()
            .setVersion(version)
            .setSegmentCount(2)
            .setSegmentBytes(10_000)
            .setSegmentReadingCount(2 * READING_COUNT)
            .build(),
        catalog.state.getFileLayout(TestCatalog.DATASET));
  }

  @Test
  void delayedCommitCannotNameAReleasedFileOfAPurgedTile() {
    catalog.releaseFiles(catalog.swapFiles(swap));
    catalog.deleteTile("a", "deletion");
    catalog.timeMillis += 1000;
    assertEquals(List.of(first.getBlobId(), segmentIds.getFirst()), catalog.expire(1000));
    catalog.assertRejected(
        ErrorCode.FENCED,
        () -> catalog.commitTile(catalog.createCommit("a", "1").setBlobId(first.getBlobId())));
  }

  @Test
  void releaseIsBounded() {
    List<Long> inputIds = new ArrayList<>();
    Map<Long, Long> members = new HashMap<>();
    for (int index = 0; index < 5000; index++) {
      TileRecord tile = catalog.replaceTile("tile-" + index, "1");
      inputIds.add(tile.getBlobId());
      members.put(tile.getVersion(), READING_COUNT);
    }
    long version =
        catalog.swapFiles(catalog.createSwap(inputIds).addOutputs(catalog.createOutput(members)));
    assertTrue(catalog.releaseFiles(version).getHasMore());
    assertFalse(catalog.releaseFiles(version).getHasMore());
    assertEquals(2, catalog.state.getReplicaCount(1));
  }

  @Test
  void repeatedUploadAddsAVersionOnlyIfASegmentIsLost() {
    catalog.releaseFiles(catalog.swapFiles(swap));
    TileRecord known = catalog.commitTile(catalog.createCommit("a", "1"));
    assertEquals(first.toBuilder().setIsCompacted(true).clearReplicaNodeNumbers().build(), known);

    for (String nodeId : List.of("s2", "s3")) {
      catalog.apply(
          Command.newBuilder()
              .setRemoveReplicas(
                  RemoveReplicas.newBuilder().setNodeId(nodeId).addBlobIds(segmentIds.getFirst())));
    }
    assertEquals(
        second.getVersion(), catalog.commitTile(catalog.createCommit("b", "1")).getVersion());
    assertEquals(0, catalog.state.countLostEndedTiles());
    TileRecord restored = catalog.commitTile(catalog.createCommit("a", "1"));
    assertEquals(1, catalog.state.countLostEndedTiles());
    TilePage page = listTiles(createSpec());
    assertEquals(List.of(restored.getBlobId(), segmentIds.getLast()), page.getBlobIdsList());
    assertEquals(List.of(0, 1), page.getExcludedCountsList());
    assertEquals(List.of(first.getVersion()), page.getExcludedVersionsList());
  }

  @Test
  void baseSurvivesACompaction() {
    ListTilesRequest.Builder request =
        ListTilesRequest.newBuilder()
            .setStateKey(ByteString.copyFromUtf8("key"))
            .setBase(BaseRef.newBuilder().setSnapshotVersion(first.getVersion()));
    long hash = catalog.state.listTiles(request.setSpec(createSpec()).build()).getSelectionHash();
    catalog.releaseFiles(catalog.swapFiles(swap));
    TilePage page = catalog.state.listTiles(request.setSpec(createSpec()).build());
    assertNotEquals(0, hash);
    assertEquals(hash, page.getSelectionHash());
    assertEquals(List.of(true, true), page.getIsInBaseList());
    assertEquals(List.of(false, true), page.getIsBeyondBaseList());
  }

  @Test
  void adoptionNeedsARestoreAndEveryReadingAndEndsTheEarlierLayouts() throws IOException {
    AdoptSegments.Builder adoption = AdoptSegments.newBuilder().setDataset(TestCatalog.DATASET);
    swap.getOutputsList().forEach(output -> adoption.addNewSegmentsBuilder().setFile(output));
    AdoptSegments.Move.Builder move =
        adoption
            .addMovesBuilder()
            .setMemberVersion(first.getVersion())
            .addSegmentBlobIds(segmentIds.getFirst());
    Runnable adopt = () -> catalog.apply(Command.newBuilder().setAdoptSegments(adoption));
    QuerySpec earlier = createSpec();
    move.addSegmentBlobIds(segmentIds.getLast());
    catalog.assertRejected(ErrorCode.CONFLICT, adopt);
    catalog.restoreState();
    move.setSegmentBlobIds(1, segmentIds.getFirst());
    catalog.assertRejected(ErrorCode.CONFLICT, adopt);
    move.setSegmentBlobIds(1, segmentIds.getLast());
    adopt.run();

    catalog.assertRejected(ErrorCode.CONFLICT, () -> listTiles(earlier));
    TilePage page = listTiles(createSpec());
    assertEquals(
        List.of(second.getBlobId(), segmentIds.getFirst(), segmentIds.getLast()),
        page.getBlobIdsList());
    assertEquals(List.of(second.getVersion()), page.getExcludedVersionsList());
    // The excluded readings of the second tile are no input of a rewrite.
    SwapFiles.Builder rewrite = catalog.createSwap(segmentIds);
    catalog.assertRejected(
        ErrorCode.CONFLICT,
        () ->
            catalog.swapFiles(
                rewrite
                    .clone()
                    .addOutputs(
                        catalog.createOutput(Map.of(1L, READING_COUNT, 2L, READING_COUNT)))));
    catalog.swapFiles(rewrite.addOutputs(catalog.createOutput(Map.of(1L, READING_COUNT))));
  }

  private QuerySpec createSpec() {
    return catalog.state.createSpec(catalog.createAccept().build());
  }

  private TilePage listTiles(QuerySpec spec) {
    return catalog.state.listTiles(ListTilesRequest.newBuilder().setSpec(spec).build());
  }

  private void assertRejected(ErrorCode code, Consumer<SwapFiles.Builder> change) {
    SwapFiles.Builder changed = swap.build().toBuilder();
    change.accept(changed);
    catalog.assertRejected(code, () -> catalog.swapFiles(changed));
  }
}
