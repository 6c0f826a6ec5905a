package io.kelvin.catalog;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.protocol.proto.LayoutRecord;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;

/**
 * The layouts that are saved with datasets, which need not have a tile yet. Only clients interpret
 * a layout. A replay applies the limits again, so they can rise but never fall.
 */
final class LayoutTable {
  static final int MAX_LAYOUT_BYTES = 64 << 10;
  static final int MAX_COUNT_PER_DATASET = 64;
  static final int MAX_TOTAL_COUNT = 16_384;
  static final int MAX_TOTAL_BYTES = 8 << 20;

  private final Map<String, SequencedMap<String, LayoutRecord>> layoutsByDataset = new TreeMap<>();
  private int totalCount;
  private long totalBytes;

  List<LayoutRecord> getLayouts() {
    return layoutsByDataset.values().stream().flatMap(byName -> byName.values().stream()).toList();
  }

  /** Returns the layouts of {@code dataset}, in order of saving. */
  List<LayoutRecord> getLayouts(String dataset) {
    return List.copyOf(getLayoutsByName(dataset).values());
  }

  void putLayout(LayoutRecord layout) {
    Rejections.checkName("dataset", layout.getDataset(), 255);
    Rejections.checkName("layout name", layout.getName(), 255);
    int byteCount = layout.getJsonBytes().size();
    if (byteCount > MAX_LAYOUT_BYTES) {
      throw Rejections.create(
          ErrorCode.TOO_LARGE,
          "layout %s has %d bytes; the limit is %d",
          Json.describe(layout.getName()),
          byteCount,
          MAX_LAYOUT_BYTES);
    }
    Map<String, LayoutRecord> layoutsByName = getLayoutsByName(layout.getDataset());
    LayoutRecord replaced = layoutsByName.get(layout.getName());
    if (replaced == null && layoutsByName.size() >= MAX_COUNT_PER_DATASET) {
      throw Rejections.create(
          ErrorCode.REFUSED,
          "dataset %s has the limit of %d layouts; remove one first",
          Json.describe(layout.getDataset()),
          MAX_COUNT_PER_DATASET);
    }
    int newCount = totalCount + (replaced == null ? 1 : 0);
    long newBytes =
        totalBytes
            + layout.getSerializedSize()
            - (replaced == null ? 0 : replaced.getSerializedSize());
    if (newCount > MAX_TOTAL_COUNT || newBytes > MAX_TOTAL_BYTES) {
      throw Rejections.create(
          ErrorCode.REFUSED,
          "the cluster would have %d layouts of %d bytes; the limits are %d layouts and %d bytes",
          newCount,
          newBytes,
          MAX_TOTAL_COUNT,
          MAX_TOTAL_BYTES);
    }
    layoutsByDataset
        .computeIfAbsent(layout.getDataset(), _ -> new LinkedHashMap<>())
        .putLast(layout.getName(), layout);
    totalCount = newCount;
    totalBytes = newBytes;
  }

  void removeLayout(String dataset, String name) {
    Map<String, LayoutRecord> layoutsByName = getLayoutsByName(dataset);
    if (!layoutsByName.containsKey(name)) {
      return;
    }
    totalCount--;
    totalBytes -= layoutsByName.remove(name).getSerializedSize();
    if (layoutsByName.isEmpty()) {
      layoutsByDataset.remove(dataset);
    }
  }

  private Map<String, LayoutRecord> getLayoutsByName(String dataset) {
    return layoutsByDataset.getOrDefault(dataset, Collections.emptyNavigableMap());
  }
}
