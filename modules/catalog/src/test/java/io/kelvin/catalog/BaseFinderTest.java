package io.kelvin.catalog;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import io.kelvin.protocol.proto.AcceptQuery;
import io.kelvin.protocol.proto.BaseRef;
import io.kelvin.protocol.proto.CancelQuery;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.FinishQueryRequest;
import io.kelvin.protocol.proto.KeptState;
import io.kelvin.protocol.proto.ListTilesRequest;
import io.kelvin.protocol.proto.QuerySpec;
import io.kelvin.protocol.proto.ReserveBlobRange;
import io.kelvin.protocol.proto.TilePage;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class BaseFinderTest {
  private static final ByteString KEY = ByteString.copyFromUtf8("key");
  private static final long DAY_MILLIS = 86_400_000;

  private final TestCatalog catalog = new TestCatalog(2);

  private TilePage listFirstPage(QuerySpec spec) {
    return catalog.state.listTiles(
        ListTilesRequest.newBuilder().setSpec(spec).setStateKey(KEY).build());
  }

  private TilePage listFirstPage(long snapshotVersion) {
    return listFirstPage(
        catalog.state.createSpec(
            catalog.createAccept().setSnapshotVersion(snapshotVersion).build()));
  }

  /**
   * Records a released query of the latest snapshot that has kept its state, and returns its id.
   */
  private long recordQuery() {
    return recordQuery(catalog.createAccept(), "null");
  }

  private long recordQuery(AcceptQuery.Builder accept, String timeJson) {
    QuerySpec spec = catalog.acceptQuery(accept).getSpec();
    KeptState.Builder state =
        KeptState.newBuilder()
            .setKey(KEY)
            .setPlanHash(1)
            .setTimeJson(timeJson)
            .setStepsPerBlock(1)
            .setSelectionHash(listFirstPage(spec).getSelectionHash());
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
    return spec.getQueryId();
  }

  @Test
  void baseHasTheLatestSnapshotThatIsNotLaterThanTheQuerys() throws IOException {
    catalog.replaceTile("a", "1");
    catalog.replaceTile("b", "1");
    long earlierId = recordQuery();
    catalog.replaceTile("c", "1");
    catalog.replaceTile("d", "1");
    long laterId = recordQuery();
    catalog.reloadState();

    assertFalse(listFirstPage(1).hasBase());
    assertEquals(earlierId, listFirstPage(3).getBase().getRef().getQueryId());
    assertEquals(List.of(true, true, false), listFirstPage(3).getIsInBaseList());
    assertEquals(laterId, listFirstPage(4).getBase().getRef().getQueryId());
  }

  @Test
  void replacedAndDeletedTilesAreListedAsRemoved() {
    long replacedId = catalog.replaceTile("a", "1").getBlobId();
    long deletedId = catalog.replaceTile("b", "1").getBlobId();
    recordQuery();
    catalog.replaceTile("a", "2");
    catalog.deleteTile("b", "deletion");

    assertEquals(List.of(), listFirstPage(2).getBase().getRemovedTiles().getBlobIdsList());
    assertEquals(
        List.of(replacedId), listFirstPage(3).getBase().getRemovedTiles().getBlobIdsList());
    assertEquals(
        List.of(replacedId, deletedId),
        listFirstPage(4).getBase().getRemovedTiles().getBlobIdsList());
  }

  @Test
  void baseWithAForgottenTileIsNotUsed() {
    catalog.replaceTile("a", "first");
    recordQuery();
    // A full block of purged tiles is dropped.
    for (int index = 0; index < RowBlock.CAPACITY; index++) {
      catalog.replaceTile("a", "content-" + index);
    }
    catalog.timeMillis += 1000;
    catalog.expire(1000);

    TilePage page = listFirstPage(catalog.state.getVersion());
    assertTrue(page.getIsRepeated());
    assertFalse(page.hasBase());
  }

  @Test
  void baseHasTheSameKeyAndMostOfTheTimeRange() {
    catalog.replaceTile("a", "1");
    long longerId = recordQuery(createDailyAccept(0, 3), formatDays(0, 3));
    recordQuery(createDailyAccept(0, 2), formatDays(0, 2));

    QuerySpec spec = catalog.state.createSpec(createDailyAccept(0, 4).build());
    BaseRef base = listFirstPage(spec).getBase().getRef();
    assertEquals(longerId, base.getQueryId());
    assertEquals(3 * DAY_MILLIS, base.getEndMillis());
    assertFalse(
        listFirstPage(catalog.state.createSpec(createDailyAccept(5, 6).build())).getIsRepeated());
    for (String otherKey : List.of("kex", "kez")) {
      ListTilesRequest.Builder request =
          ListTilesRequest.newBuilder()
              .setSpec(spec)
              .setStateKey(ByteString.copyFromUtf8(otherKey));
      assertFalse(catalog.state.listTiles(request.build()).getIsRepeated());
    }
  }

  @Test
  void laterDriverGetsTheBaseOfItsPlan() {
    catalog.replaceTile("a", "1");
    long earlierId = recordQuery();
    catalog.replaceTile("b", "1");
    QuerySpec spec = catalog.state.createSpec(catalog.createAccept().build());
    BaseRef base = listFirstPage(spec).getBase().getRef();
    recordQuery();

    TilePage page =
        catalog.state.listTiles(
            ListTilesRequest.newBuilder().setSpec(spec).setStateKey(KEY).setBase(base).build());
    assertEquals(earlierId, page.getBase().getRef().getQueryId());
    assertEquals(List.of(true, false), page.getIsInBaseList());
  }

  @Test
  void searchParsesNeitherTheMaskNorTheAggregates() {
    catalog.replaceTile("a", "1");
    long baseId = recordQuery();
    String json = TestCatalog.createQueryJson(-180, -90, 180, 90, "\"mask\": 7, \"where\": \"(\",");
    QuerySpec spec = catalog.state.createSpec(catalog.createAccept().setQueryJson(json).build());
    assertEquals(baseId, listFirstPage(spec).getBase().getRef().getQueryId());
  }

  @Test
  void baseWithTooManyRemovedTilesIsNotUsed() {
    catalog.replaceTile("remaining", "1");
    for (int index = 0; index <= BaseFinder.MAX_REMOVED_TILE_COUNT; index++) {
      catalog.replaceTile("tile-" + index, "1");
    }
    recordQuery();
    for (int index = 0; index <= BaseFinder.MAX_REMOVED_TILE_COUNT; index++) {
      catalog.deleteTile("tile-" + index, "deletion-" + index);
    }
    assertTrue(listFirstPage(catalog.state.getVersion() - 1).hasBase());
    assertFalse(listFirstPage(catalog.state.getVersion()).hasBase());
  }

  @Test
  void forgottenRecordIsNoBase() {
    catalog.replaceTile("a", "1");
    recordQuery();
    catalog.timeMillis += 2000;
    catalog.expire(1000);
    assertFalse(listFirstPage(1).getIsRepeated());
  }

  @Test
  void restoreForgetsTheKeptStates() throws IOException {
    Command.Builder reserve =
        Command.newBuilder().setReserveBlobRange(ReserveBlobRange.getDefaultInstance());
    catalog.apply(reserve);
    catalog.replaceTile("a", "1");
    recordQuery();
    catalog.apply(reserve);
    assertTrue(listFirstPage(catalog.state.getVersion()).hasBase());

    catalog.restoreState();
    catalog.apply(reserve);
    assertFalse(listFirstPage(catalog.state.getVersion()).getIsRepeated());
  }

  private AcceptQuery.Builder createDailyAccept(int startDay, int endDay) {
    String json =
        TestCatalog.createQueryJson(
            -180, -90, 180, 90, "\"time\": " + formatDays(startDay, endDay) + ",");
    return catalog
        .createAccept()
        .setQueryJson(json.replace("\"width\"", "\"time_step\": \"P1D\", \"width\""));
  }

  private static String formatDays(int startDay, int endDay) {
    return "[\"%s\", \"%s\"]"
        .formatted(
            Instant.ofEpochMilli(startDay * DAY_MILLIS), Instant.ofEpochMilli(endDay * DAY_MILLIS));
  }
}
