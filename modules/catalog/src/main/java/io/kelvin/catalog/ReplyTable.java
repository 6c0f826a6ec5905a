package io.kelvin.catalog;

import com.google.protobuf.ByteString;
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

  void recordReply(RequestReply reply) {
    repliesByHash.merge(
        reply.getRequestHash(), reply, (known, later) -> known.getStatus() == 0 ? later : known);
    if (repliesByHash.size() > MAX_REPLY_COUNT) {
      repliesByHash.pollFirstEntry();
    }
  }
}
