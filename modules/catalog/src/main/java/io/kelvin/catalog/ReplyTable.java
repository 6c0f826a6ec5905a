package io.kelvin.catalog;

import com.google.protobuf.ByteString;
import io.kelvin.core.ErrorCode;
import io.kelvin.protocol.proto.RequestReply;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;

/** The replies to the latest administrative requests. */
final class ReplyTable {
  private static final int MAX_REPLY_COUNT = 4_096;

  private final SequencedMap<ByteString, RequestReply> repliesByHash = new LinkedHashMap<>();

  List<RequestReply> getReplies() {
    return List.copyOf(repliesByHash.values());
  }

  Optional<RequestReply> findReply(ByteString requestHash) {
    return Optional.ofNullable(repliesByHash.get(requestHash));
  }

  /** Rejects the command of a request that has had its effect. */
  void checkNotApplied(ByteString requestHash) {
    if (findReply(requestHash).filter(ReplyTable::isFinal).isPresent()) {
      throw Rejections.create(
          ErrorCode.CONFLICT, "an earlier attempt of the request has been applied");
    }
  }

  private static boolean isFinal(RequestReply reply) {
    return reply.getStatus() != 0 || reply.hasAppliedVersion();
  }

  void recordReply(RequestReply reply) {
    repliesByHash.merge(
        reply.getRequestHash(),
        reply,
        (known, later) ->
            known.getStatus() != 0 || (isFinal(known) && later.getStatus() == 0) ? known : later);
    if (repliesByHash.size() > MAX_REPLY_COUNT) {
      repliesByHash.pollFirstEntry();
    }
  }
}
