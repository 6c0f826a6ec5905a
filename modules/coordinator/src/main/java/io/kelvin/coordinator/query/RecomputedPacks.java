package io.kelvin.coordinator.query;

import io.kelvin.coordinator.membership.Membership;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.BlobMessages;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.proto.BlobId;
import io.kelvin.protocol.proto.SliceResult;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Tells a recomputed pack of one query that was intact and then damaged, for which another
 * recomputation helps, from one that has never been readable or that only its holder can read.
 */
final class RecomputedPacks {
  private static final long TIMEOUT_MILLIS = 30_000;

  /**
   * @param response succeeds if the node at {@code address} has verified the whole pack
   */
  private record Verification(
      long attemptId, String address, BlobId blob, CompletableFuture<?> response) {}

  private final LeaderTerm term;
  private final Membership membership;
  private final Map<Integer, Verification> verificationsBySlice = new HashMap<>();

  RecomputedPacks(LeaderTerm term, Membership membership) {
    this.term = term;
    this.membership = membership;
  }

  /** Has the first holder of a new pack verify it, once. */
  void verifyPack(long planHash, SliceResult slice) {
    Verification earlier = verificationsBySlice.get(slice.getSlice());
    List<Node> holders = membership.findNodes(slice.getCopiesList());
    if (!holders.isEmpty() && (earlier == null || earlier.attemptId() != slice.getAttemptId())) {
      String address = holders.getFirst().getAddress();
      BlobId blob = BlobMessages.createPackId(planHash, slice.getSlice());
      verificationsBySlice.put(
          slice.getSlice(),
          new Verification(slice.getAttemptId(), address, blob, confirmBlob(address, blob)));
    }
  }

  /**
   * Runs {@code onDamage} if the holder of {@code lost} has verified it, and now has no intact
   * copy.
   */
  void checkForDamage(SliceResult lost, Runnable onDamage) {
    Verification earlier = verificationsBySlice.get(lost.getSlice());
    if (earlier == null || earlier.attemptId() != lost.getAttemptId()) {
      return;
    }
    earlier.response().thenRun(() -> runIfMissing(earlier, onDamage));
  }

  private void runIfMissing(Verification earlier, Runnable action) {
    confirmBlob(earlier.address(), earlier.blob())
        .whenComplete(
            (_, failure) -> {
              if (failure != null
                  && KelvinException.from(failure).getCode() == ErrorCode.NOT_FOUND) {
                action.run();
              }
            });
  }

  private CompletableFuture<?> confirmBlob(String address, BlobId blob) {
    return term.call(address, BlobMethods.CONFIRM_BLOB, blob, TIMEOUT_MILLIS);
  }
}
