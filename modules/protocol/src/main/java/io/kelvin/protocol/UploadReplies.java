package io.kelvin.protocol;

import io.kelvin.protocol.proto.TileAcknowledgement;

/** Classifies the replies to {@link LeaderMethods#COMMIT_UPLOAD}. */
public final class UploadReplies {
  private UploadReplies() {}

  /** Returns whether {@code reply} acknowledges nothing, and its request is to be repeated. */
  public static boolean isUndecided(TileAcknowledgement reply) {
    return reply.getRequiredComparisonsCount() > 0 || !reply.getAwaitedTileId().isEmpty();
  }
}
