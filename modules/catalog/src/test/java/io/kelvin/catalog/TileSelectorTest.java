package io.kelvin.catalog;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import com.google.protobuf.ByteString;
import io.kelvin.protocol.proto.ListTilesRequest;
import io.kelvin.protocol.proto.QuerySpec;
import java.lang.ref.WeakReference;
import org.junit.jupiter.api.Test;

class TileSelectorTest {
  private final TestCatalog catalog = new TestCatalog(3);

  @Test
  void cachedSelectionDoesNotRetainTheQueryText() {
    for (int index = 0; index <= TileSelector.DEFAULT_PAGE_TILE_COUNT; index++) {
      catalog.commitTile(catalog.createCommit("tile-" + index, "00"));
    }
    WeakReference<ByteString> text = listFirstPage();
    System.gc();
    assertNull(text.get());
  }

  private WeakReference<ByteString> listFirstPage() {
    ByteString text = ByteString.copyFromUtf8(TestCatalog.createQueryJson(-180, -90, 180, 90, ""));
    QuerySpec.Builder spec =
        QuerySpec.newBuilder()
            .setQueryJsonBytes(text)
            .setSnapshotVersion(catalog.state.getVersion());
    ListTilesRequest request = ListTilesRequest.newBuilder().setSpec(spec).build();
    assertEquals(2, catalog.state.listTiles(request).getPageCount());
    return new WeakReference<>(text);
  }
}
