package io.kelvin.client;

/** A chunk that is at {@code offset} in the file {@code fileKey}. */
record StoredChunk(String key, String fileKey, boolean isInShard, long offset, FileDigest digest) {}
