package io.kelvin.catalog;

import static io.kelvin.catalog.TestCatalog.DATASET;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import io.kelvin.core.ErrorCode;
import io.kelvin.fakes.Allocations;
import io.kelvin.protocol.proto.CancelQuery;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.FinishQueryRequest;
import io.kelvin.protocol.proto.KeptState;
import io.kelvin.protocol.proto.ListTilesRequest;
import io.kelvin.protocol.proto.QuerySpec;
import io.kelvin.protocol.proto.TilePage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** K1020: no step of a listing grows with the catalog, and a selection is computed once. */
class StepwiseListingTest {
  private static final int TILE_COUNT = 3 * RowBlock.CAPACITY;
  private static final ByteString KEY = ByteString.copyFromUtf8("key");

  private SyntheticArchive archive = createArchive(0);
  private TestCatalog catalog = archive.catalog;

  @Test
  void stepsWithCommandsBetweenThemGiveThePageOfOneStep() throws IOException {
    fillCatalog();
    recordBase();
    deleteTiles(0, 2_000);
    ListTilesRequest request = createRequest(acceptQuery()).setStateKey(KEY).build();
    TilePage expected = catalog.state.startListing(request, Integer.MAX_VALUE).runStep().get();
    assertEquals(2_000, expected.getBase().getRemovedTiles().getBlobIdsCount());
    assertTrue(expected.getPageCount() > 1);

    catalog.reloadState();
    Catalog.StepwiseRead<TilePage> listing = catalog.state.startListing(request, 1);
    int stepCount = 0;
    Optional<TilePage> page = listing.runStep();
    for (; page.isEmpty(); page = listing.runStep()) {
      if (++stepCount < 100) {
        deleteTiles(20_000 + stepCount, 20_001 + stepCount);
        catalog.commitTile(archive.createCommit(TILE_COUNT + stepCount));
      }
    }
    assertTrue(stepCount > 100, "steps: " + stepCount);
    // The regions are of the present files.
    assertFalse(page.get().getRegions().isEmpty());
    assertEquals(
        expected.toBuilder().clearRegions().build(), page.get().toBuilder().clearRegions().build());
  }

  @Test
  void repackDuringAndAfterTheSelectionRepeatsNoWork() {
    fillCatalog();
    deleteTiles(0, RowBlock.CAPACITY * 3 / 4);
    ListTilesRequest request = createRequest(acceptQuery()).setPage(1).build();
    ListTilesRequest respelled =
        request.toBuilder()
            .setSpec(
                request.getSpec().toBuilder().setQueryJson(request.getSpec().getQueryJson() + " "))
            .build();
    TilePage expected = catalog.state.listTiles(request);
    Catalog.StepwiseRead<TilePage> interrupted = catalog.state.startListing(respelled, 1);
    assertEquals(Optional.empty(), interrupted.runStep());

    assertTrue(catalog.expire(0).size() >= RowBlock.CAPACITY * 3 / 4);
    assertEquals(expected, interrupted.runAllSteps());
    assertEquals(Optional.of(expected), catalog.state.startListing(request, 1).runStep());
  }

  @Test
  void selectionsOfManyQueriesStayCached() {
    fillCatalog();
    QuerySpec spec = acceptQuery();
    List<ListTilesRequest> requests =
        IntStream.range(0, 120)
            .mapToObj(
                count -> spec.toBuilder().setQueryJson(spec.getQueryJson() + " ".repeat(count)))
            .map(respelled -> createRequest(respelled.build()).setPage(1).build())
            .toList();
    requests.forEach(catalog.state::listTiles);
    assertTrue(catalog.state.startListing(requests.getFirst(), 1).runStep().isPresent());
  }

  @Test
  void stepFailsOnceTheSnapshotIsPurged() {
    fillCatalog();
    QuerySpec spec = catalog.state.createSpec(catalog.createAccept().build());
    Catalog.StepwiseRead<TilePage> listing =
        catalog.state.startListing(createRequest(spec).build(), 1);
    assertEquals(Optional.empty(), listing.runStep());
    deleteTiles(TILE_COUNT - 1, TILE_COUNT);
    catalog.expire(0);
    catalog.assertRejected(ErrorCode.INVALID_QUERY, listing::runStep);
  }

  @Test
  void captureOfASnapshotCopiesNoReferencePerSegment() {
    fillCatalog();
    long segmentCount = catalog.state.getFileLayout(DATASET).getSegmentCount();
    TestCatalog empty = createArchive(0).catalog;
    empty.state.captureSnapshot();
    catalog.state.captureSnapshot();
    long addedBytes =
        Allocations.measureBytes(catalog.state::captureSnapshot)
            - Allocations.measureBytes(empty.state::captureSnapshot);
    assertTrue(addedBytes < 2 * segmentCount, addedBytes + " bytes for " + segmentCount);
  }

  @Test
  void idSequenceEqualsAListAndPacksRuns() {
    Random random = new Random(1);
    IdSequence sequence = new IdSequence();
    List<Long> expected = new ArrayList<>();
    for (int run = 0; run < 200; run++) {
      long firstId = random.nextLong();
      for (int index = random.nextInt(run % 2 == 0 ? 3 : 5_000); index > 0; index--) {
        sequence.addId(firstId);
        expected.add(firstId++);
      }
    }
    assertEquals(
        expected, IntStream.range(0, sequence.getSize()).mapToObj(sequence::getId).toList());
    assertTrue(sequence.getHeapBytes() < expected.size() / 2);
  }

  private void fillCatalog() {
    archive = createArchive(TILE_COUNT);
    catalog = archive.catalog;
  }

  private static SyntheticArchive createArchive(int tileCount) {
    return new SyntheticArchive(
        new SyntheticArchive.Options(
            tileCount, 7_500_000, 3, 2, /* isShuffled= */ false, /* isCompacted= */ true));
  }

  private void deleteTiles(int firstGranule, int endGranule) {
    for (int granule = firstGranule; granule < endGranule; granule++) {
      catalog.deleteTile("SWATH_L2_SST_v01_" + granule + ".nc", "");
    }
  }

  private QuerySpec acceptQuery() {
    return catalog.acceptQuery(catalog.createAccept()).getSpec();
  }

  private static ListTilesRequest.Builder createRequest(QuerySpec spec) {
    return ListTilesRequest.newBuilder().setSpec(spec);
  }

  private void recordBase() {
    QuerySpec spec = acceptQuery();
    TilePage page = catalog.state.listTiles(createRequest(spec).setStateKey(KEY).build());
    KeptState.Builder state =
        KeptState.newBuilder()
            .setKey(KEY)
            .setPlanHash(1)
            .setTimeJson("null")
            .setStepsPerBlock(1)
            .setSelectionHash(page.getSelectionHash());
    catalog.apply(
        Command.newBuilder()
            .setFinishQuery(
                FinishQueryRequest.newBuilder()
                    .setQueryId(spec.getQueryId())
                    .setEpoch(1)
                    .setKeptState(state)));
    catalog.apply(
        Command.newBuilder()
            .setCancelQuery(CancelQuery.newBuilder().setQueryId(spec.getQueryId())));
  }
}
