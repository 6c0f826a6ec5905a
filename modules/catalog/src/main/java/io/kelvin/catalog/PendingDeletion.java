package io.kelvin.catalog;

import io.kelvin.protocol.proto.StoredDeletion;

/**
 * A committed deletion, some of whose tiles are still live in the tables.
 *
 * @param versions of its tiles
 * @param endVersion the first snapshot that has none of them
 * @param afterVersion the tiles up to this version have been ended
 */
record PendingDeletion(IdRanges versions, long endVersion, long requestHash, long afterVersion) {
  static PendingDeletion load(StoredDeletion stored) {
    IdRanges versions = new IdRanges();
    versions.addBounds(stored.getVersionBoundsList());
    return new PendingDeletion(
        versions, stored.getEndVersion(), stored.getRequestHash(), stored.getAfterVersion());
  }

  PendingDeletion withAfterVersion(long version) {
    return new PendingDeletion(versions, endVersion, requestHash, version);
  }

  StoredDeletion save() {
    return StoredDeletion.newBuilder()
        .addAllVersionBounds(versions.getBounds())
        .setEndVersion(endVersion)
        .setRequestHash(requestHash)
        .setAfterVersion(afterVersion)
        .build();
  }
}
