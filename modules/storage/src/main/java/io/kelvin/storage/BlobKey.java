package io.kelvin.storage;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.BlobId;
import io.kelvin.protocol.proto.BlobKind;

/** A validated blob id, which is cheaper to create and hash than its message. */
public record BlobKey(BlobKind kind, long id, int part) {
  public BlobKey {
    checkKind(kind);
    if (part < 0 || (kind == BlobKind.BLOB_KIND_TILE && part != 0)) {
      throw new KelvinException(ErrorCode.INVALID_INPUT, "invalid part " + part + " of a " + kind);
    }
  }

  public static BlobKey of(BlobId blob) {
    return new BlobKey(blob.getKind(), blob.getId(), blob.getPart());
  }

  static BlobKind checkKind(BlobKind kind) {
    if (kind != BlobKind.BLOB_KIND_TILE && kind != BlobKind.BLOB_KIND_RESULT) {
      throw new KelvinException(ErrorCode.INVALID_INPUT, "invalid blob kind " + kind);
    }
    return kind;
  }

  public boolean isTile() {
    return kind == BlobKind.BLOB_KIND_TILE;
  }

  public BlobId toMessage() {
    return BlobId.newBuilder().setKind(kind).setId(id).setPart(part).build();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof BlobKey key && id == key.id && part == key.part && kind == key.kind;
  }

  /** Avoids the enum's identity hash, so that simulations are repeatable. */
  @Override
  public int hashCode() {
    return Long.hashCode(id) * 31 + part;
  }

  @Override
  public String toString() {
    return isTile()
        ? "tile blob " + Long.toHexString(id)
        : "slice " + part + " of result " + Long.toHexString(id);
  }
}
