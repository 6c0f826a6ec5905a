package io.kelvin.protocol;

import io.kelvin.protocol.proto.BlobId;
import io.kelvin.protocol.proto.BlobKind;

/** Creates the ids of blobs. */
public final class BlobMessages {
  private BlobMessages() {}

  public static BlobId createTileId(long blobId) {
    return BlobId.newBuilder().setKind(BlobKind.BLOB_KIND_TILE).setId(blobId).build();
  }

  public static BlobId createPackId(long planHash, int slice) {
    return BlobId.newBuilder()
        .setKind(BlobKind.BLOB_KIND_RESULT)
        .setId(planHash)
        .setPart(slice)
        .build();
  }
}
