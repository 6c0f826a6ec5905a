package io.kelvin.cli.ingest;

import io.kelvin.core.Bounds;
import io.kelvin.core.TileMetadata;
import io.kelvin.format.EncodedTile;
import io.kelvin.format.TileEncoder;
import io.kelvin.format.TileFormat;
import io.kelvin.format.TileIndex;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An encoded tile, ready to send. Its content hash is the SHA-256 of its bytes and of an options
 * text. From format 2, the format's version precedes that; see journal/content-hashes.md.
 */
record TileUpload(EncodedTile tile, TileFormat format, String contentHash, TileMetadata metadata) {
  private static final int VERSION_1_HASH_LENGTH = 64;

  /**
   * Encodes {@code content} in format 1 if that reproduces {@code storedHash}, so that the upload
   * repeats the stored tile, and otherwise in {@code format}.
   *
   * @param optionsTexts see {@link TileInput#listOptionsTexts}
   * @param storedHash of a live tile in format 1 that has the same id, or null
   */
  static TileUpload encodeContent(
      TileContent content,
      List<String> optionsTexts,
      TileFormat format,
      @Nullable String storedHash) {
    if (storedHash != null) {
      EncodedTile tile = TileEncoder.encode(content.data(), TileFormat.VERSION_1);
      if (computeHashes(tile, TileFormat.VERSION_1, optionsTexts).contains(storedHash)) {
        return new TileUpload(tile, TileFormat.VERSION_1, storedHash, content.metadata());
      }
    }
    EncodedTile tile = TileEncoder.encode(content.data(), format);
    return new TileUpload(
        tile,
        format,
        computeHashes(tile, format, optionsTexts.subList(0, 1)).getFirst(),
        content.metadata());
  }

  /** Returns the first and last time in milliseconds, which all exact duplicates share. */
  List<Long> listTimeRange() {
    TileIndex index = TileIndex.parse(ByteBuffer.wrap(tile.bytes()));
    return IntStream.range(0, index.getChunkCount())
        .mapToObj(index::getBounds)
        .reduce(Bounds::union)
        .map(bounds -> List.of(bounds.minTimeMillis(), bounds.maxTimeMillis()))
        .orElse(List.of());
  }

  static boolean isVersionOneHash(String contentHash) {
    return contentHash.length() == VERSION_1_HASH_LENGTH;
  }

  /** Returns whether this tile has the content hash {@code hash} with one of the texts. */
  boolean hasHashWithAny(List<String> optionsTexts, String hash) {
    return computeHashes(tile, format, optionsTexts).contains(hash);
  }

  List<String> listHashes(List<String> optionsTexts) {
    return computeHashes(tile, format, optionsTexts);
  }

  private static List<String> computeHashes(
      EncodedTile tile, TileFormat format, List<String> optionsTexts) {
    String prefix = format == TileFormat.VERSION_1 ? "" : "%02x".formatted(format.getVersion());
    return Sha256.computeHexes(tile.bytes(), optionsTexts).stream().map(prefix::concat).toList();
  }
}
