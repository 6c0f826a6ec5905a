package io.kelvin.export;

import io.kelvin.export.Window.Range;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.Deflater;

/** Writes a result as a file with a {@link GeoTiffLayout}. */
final class GeoTiffWriter {
  /** With more bytes of tiles the file is a BigTIFF; the margin is for the directory. */
  static final long MAX_CLASSIC_BYTES = 4_000_000_000L;

  private final GeoTiffLayout layout;
  private final FileOutput output;
  private final int tilesPerBand;
  private final long[] tileOffsets;
  private final long[] tileByteCounts;

  private GeoTiffWriter(ResultView result, FileOutput output) {
    this.output = output;
    layout = new GeoTiffLayout(result);
    tilesPerBand = layout.getTilesPerBand();
    tileOffsets = new long[Math.multiplyExact(layout.getBandCount(), tilesPerBand)];
    tileByteCounts = new long[tileOffsets.length];
  }

  static void writeResult(ResultView result, FileOutput output, long maxClassicBytes)
      throws IOException {
    GeoTiffWriter writer = new GeoTiffWriter(result, output);
    // No field points to the producer's name.
    output.writeBytes(
        TiffDirectory.HEADER_BYTES, StandardCharsets.US_ASCII.encode(Exporter.PRODUCER));
    int firstBand = 0;
    for (GridArray array : result.arrays()) {
      writer.writeBands(array, firstBand);
      firstBand += array.getStepCount() * array.getBinCount();
    }
    writer.writeDirectory(output.getLength() > maxClassicBytes);
  }

  private void writeBands(GridArray array, int firstBand) throws IOException {
    List<Window> windows = new ArrayList<>();
    for (int tile = 0; tile < tilesPerBand; tile++) {
      addWindows(array, tile, windows);
    }
    array.convertWindows(
        windows,
        this::encodeTiles,
        (window, encoded) -> writeTiles(array, firstBand, window, encoded));
  }

  /** Covers one tile of each of the array's bands, with as many bands in a window as fit. */
  private void addWindows(GridArray array, int tile, List<Window> windows) {
    int maxBandCount = GridArray.MAX_WINDOW_ELEMENTS / layout.getPixelsPerTile();
    int maxStepCount = Math.max(1, maxBandCount / array.getBinCount());
    for (int step = 0; step < array.getStepCount(); step += maxStepCount) {
      for (int bin = 0; bin < array.getBinCount(); bin += maxBandCount) {
        Range steps = Range.clip(step, maxStepCount, array.getStepCount());
        Range bins = Range.clip(bin, maxBandCount, array.getBinCount());
        windows.add(layout.createWindow(tile, steps, bins));
      }
    }
  }

  private byte[][] encodeTiles(Window window, double[] elements) {
    int binCount = window.bins().length();
    return IntStream.range(0, window.steps().length() * binCount)
        .mapToObj(i -> layout.encodePixels(window, elements, i / binCount, i % binCount))
        .map(pixels -> Zlib.compressBytes(pixels, Deflater.BEST_SPEED))
        .toArray(byte[][]::new);
  }

  private void writeTiles(GridArray array, int firstBand, Window window, byte[][] encoded)
      throws IOException {
    int tile = layout.getTile(window);
    int binCount = window.bins().length();
    for (int i = 0; i < encoded.length; i++) {
      int step = window.steps().start() + i / binCount;
      int band = firstBand + step * array.getBinCount() + window.bins().start() + i % binCount;
      tileOffsets[band * tilesPerBand + tile] = output.appendBytes(ByteBuffer.wrap(encoded[i]));
      tileByteCounts[band * tilesPerBand + tile] = encoded[i].length;
    }
  }

  private void writeDirectory(boolean isBigTiff) throws IOException {
    TiffDirectory directory = layout.createDirectory(isBigTiff);
    directory.addOffsets(GeoTiffLayout.TILE_OFFSETS, tileOffsets);
    directory.addOffsets(GeoTiffLayout.TILE_BYTE_COUNTS, tileByteCounts);
    TiffDirectory.Encoding encoding = directory.encodeAt(output.getLength());
    output.appendBytes(ByteBuffer.wrap(encoding.trailer()));
    output.writeBytes(0, ByteBuffer.wrap(encoding.header()));
  }
}
