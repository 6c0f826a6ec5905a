package io.kelvin.catalog;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.kelvin.core.ErrorCode;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.LayoutRecord;
import io.kelvin.protocol.proto.RemoveLayout;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class LayoutTableTest {
  private final TestCatalog catalog = new TestCatalog(0);

  @Test
  void layoutsOfADatasetWithoutTilesSurviveASnapshot() throws IOException {
    putLayout("swath", "b", "{\"lat\":\"old\"}");
    putLayout("swath", "a", "{}");
    LayoutRecord first = putLayout("swath", "c", "{}");
    LayoutRecord second = putLayout("swath", "b", "{\"lat\":\"new\"}");
    removeLayout("swath", "a");
    LayoutRecord other = putLayout("grid", "a", "{}");
    catalog.reloadState();
    assertEquals(List.of(first, second), catalog.state.getLayouts("swath"));
    assertEquals(List.of(), catalog.state.getDatasets());

    removeLayout("swath", "c");
    removeLayout("swath", "c");
    removeLayout("unknown", "a");
    assertEquals(List.of(second), catalog.state.getLayouts("swath"));
    assertEquals(List.of(other), catalog.state.getLayouts("grid"));
  }

  @Test
  void countPerDatasetIsLimited() {
    for (int index = 0; index < LayoutTable.MAX_COUNT_PER_DATASET; index++) {
      putLayout("swath", "layout" + index, "{}");
    }
    catalog.assertRejected(ErrorCode.REFUSED, () -> putLayout("swath", "further", "{}"));
    putLayout("swath", "layout0", "{\"lat\":\"replaced\"}");
    removeLayout("swath", "layout1");
    putLayout("swath", "further", "{}");
    assertEquals(LayoutTable.MAX_COUNT_PER_DATASET, catalog.state.getLayouts("swath").size());
  }

  @Test
  void totalCountIsLimited() {
    for (int index = 0; index < LayoutTable.MAX_TOTAL_COUNT; index++) {
      putLayout("dataset" + index, "a", "{}");
    }
    catalog.assertRejected(ErrorCode.REFUSED, () -> putLayout("further", "a", "{}"));
  }

  @Test
  void sizeIsLimitedAlsoAfterASnapshot() throws IOException {
    String largest = "x".repeat(LayoutTable.MAX_LAYOUT_BYTES);
    catalog.assertRejected(ErrorCode.TOO_LARGE, () -> putLayout("swath", "a", largest + "x"));
    for (int index = 1; index < LayoutTable.MAX_TOTAL_BYTES / largest.length(); index++) {
      putLayout("dataset" + index, "a", largest);
    }
    catalog.reloadState();
    catalog.assertRejected(ErrorCode.REFUSED, () -> putLayout("swath", "a", largest));
    putLayout("dataset1", "a", largest);
    removeLayout("dataset1", "a");
    assertEquals(List.of(putLayout("swath", "a", largest)), catalog.state.getLayouts("swath"));
  }

  private LayoutRecord putLayout(String dataset, String name, String json) {
    LayoutRecord layout =
        LayoutRecord.newBuilder().setDataset(dataset).setName(name).setJson(json).build();
    catalog.apply(Command.newBuilder().setPutLayout(layout));
    return layout;
  }

  private void removeLayout(String dataset, String name) {
    catalog.apply(
        Command.newBuilder()
            .setRemoveLayout(RemoveLayout.newBuilder().setDataset(dataset).setName(name)));
  }
}
