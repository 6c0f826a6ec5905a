package io.kelvin.synthetic;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.format.EncodedTile;
import io.kelvin.format.TileData;
import io.kelvin.format.TileEncoder;
import io.kelvin.format.TileSummary;
import io.kelvin.format.TileValidator;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class SyntheticDatasetTest {
  private static final Box PACIFIC = new Box(140, -40, -140, 40);

  @ParameterizedTest
  @EnumSource(Layout.class)
  void generatesValidDeterministicTilesWithinThePeriod(Layout layout) {
    HotSpot hotSpot = new HotSpot(new Box(170, 0, -170, 20), 30);
    Box box = layout == Layout.SWATH ? Box.GLOBE : PACIFIC;
    SyntheticDataset dataset = createDataset(layout, 21, 24, box, hotSpot);
    Set<String> tileIds = new HashSet<>();
    for (int index = 0; index < dataset.getTileCount(); index++) {
      EncodedTile tile = TileEncoder.encode(dataset.generateTile(index));
      assertArrayEquals(tile.bytes(), TileEncoder.encode(dataset.generateTile(index)).bytes());
      assertEquals(24 * 24, tile.readingCount());
      assertEquals(0, tile.invalidCoordinateCount());
      assertTrue(tileIds.add(dataset.getTileId(index)));
      TileSummary summary = TileValidator.validate(ByteBuffer.wrap(tile.bytes())).getSummary();
      for (TileSummary.Section section : summary.sections()) {
        assertTrue(section.bounds().minTimeMillis() >= dataset.start().toEpochMilli());
        assertTrue(section.bounds().maxTimeMillis() < dataset.getEnd().toEpochMilli());
      }
    }
  }

  @Test
  void seedChangesTheValues() {
    assertFalse(
        Arrays.equals(
            SyntheticDataset.ofSwaths(1, 16, 1).generateTile(0).variables().get(1).decodeValues(),
            SyntheticDataset.ofSwaths(1, 16, 2).generateTile(0).variables().get(1).decodeValues()));
  }

  @Test
  void swathsHavePlausibleSeaTemperaturesUnderPartialCloud() {
    SyntheticDataset dataset = SyntheticDataset.ofSwaths(288, 32, 1);
    DoubleSummaryStatistics sst = new DoubleSummaryStatistics();
    for (int index = 0; index < dataset.getTileCount(); index++) {
      double[] values = dataset.generateTile(index).variables().getFirst().decodeValues();
      Arrays.stream(values).filter(Double::isFinite).forEach(sst);
    }
    assertEquals(0.77, sst.getCount() / (288.0 * 32 * 32), 0.03);
    assertEquals(287, sst.getAverage(), 2);
    assertTrue(sst.getMin() > 268 && sst.getMax() < 308, sst.toString());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 16, 37})
  void anyTileCountCoversTheBoxUniformly(int tileCount) {
    SyntheticDataset dataset = createDataset(Layout.UNIFORM, tileCount, 100, PACIFIC, null);
    assertEquals(1, countReadings(dataset, PACIFIC) / (tileCount * 1e4), 1e-3);
    assertEquals(
        1, countReadings(dataset, new Box(170, -10, -170, 10)) * 16 / (tileCount * 1e4), 0.1);
  }

  @Test
  void hotSpotHasTheRequestedDensityAmongSwaths() {
    Box hotBox = new Box(10, 0, 40, 30);
    SyntheticDataset dataset =
        createDataset(Layout.SWATH, 2016, 16, Box.GLOBE, new HotSpot(hotBox, 30));
    double ratio = countReadings(dataset, hotBox) / countReadings(dataset, new Box(70, 0, 100, 30));
    assertEquals(30, ratio, 5);
  }

  @Test
  void rejectsInvalidParametersByName() {
    assertInvalid("tile count is 0", () -> SyntheticDataset.ofSwaths(0, 8, 1));
    assertInvalid("tile size is 5000", () -> SyntheticDataset.ofSwaths(1, 5000, 1));
    assertInvalid("south < north", () -> new Box(0, 10, 20, 5));
    assertInvalid("density ratio is NaN", () -> new HotSpot(PACIFIC, Double.NaN));
    assertInvalid("layout swath", () -> createDataset(Layout.SWATH, 1, 8, PACIFIC, null));
    assertInvalid(
        "hot spot's tile count",
        () -> createDataset(Layout.GRID, 1, 8, PACIFIC, new HotSpot(PACIFIC, 1e30)));
  }

  private static void assertInvalid(String expectedText, Executable action) {
    KelvinException error = assertThrows(KelvinException.class, action);
    assertEquals(ErrorCode.INVALID_INPUT, error.getCode());
    assertTrue(error.getMessage().contains(expectedText), error.getMessage());
  }

  private static SyntheticDataset createDataset(
      Layout layout, int tileCount, int tileSize, Box box, HotSpot hotSpot) {
    return new SyntheticDataset(
        layout, tileCount, tileSize, SyntheticDataset.DEFAULT_START, 1, box, hotSpot);
  }

  private static double countReadings(SyntheticDataset dataset, Box box) {
    int count = 0;
    for (int index = 0; index < dataset.getTileCount(); index++) {
      TileData tile = dataset.generateTile(index);
      float[] lat = (float[]) tile.lat().values();
      float[] lon = (float[]) tile.lon().values();
      for (int i = 0; i < lat.length; i++) {
        boolean isInside =
            lat[i] >= box.south()
                && lat[i] < box.north()
                && (lon[i] - box.west() + 720) % 360 < box.getWidth();
        count += isInside ? 1 : 0;
      }
    }
    return count;
  }
}
