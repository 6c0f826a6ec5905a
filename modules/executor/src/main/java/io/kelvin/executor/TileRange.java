package io.kelvin.executor;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A byte range of a tile, and its bytes once a replica has served them. */
final class TileRange {
  /** A tile, as one attempt at a task sees it. */
  static final class Source {
    final long blobId;
    final int indexLength;
    final List<String> replicaAddresses;
    final Set<String> failedAddresses = new HashSet<>();

    Source(long blobId, int indexLength, List<String> replicaAddresses) {
      this.blobId = blobId;
      this.indexLength = indexLength;
      this.replicaAddresses = replicaAddresses;
    }
  }

  final Source source;
  final int offset;
  int length;
  String address = "";
  @Nullable ByteBuffer bytes;

  TileRange(Source source, int offset, int length) {
    this.source = source;
    this.offset = offset;
    this.length = length;
  }

  /** Returns the part that starts at {@code tileOffset}, an offset in the tile. */
  ByteBuffer getSlice(int tileOffset, int sliceLength) {
    return Objects.requireNonNull(bytes).slice(tileOffset - offset, sliceLength);
  }
}
