package io.kelvin.executor.finish;

import com.google.protobuf.ByteString;
import io.kelvin.core.Optimization;
import io.kelvin.executor.partial.Fragments;
import io.kelvin.executor.partial.PartialTable;
import io.kelvin.executor.partial.SharedBlock;
import io.kelvin.executor.partial.SlicePartial;
import io.kelvin.executor.session.ExecutorResources;
import io.kelvin.executor.session.QuerySession;
import io.kelvin.protocol.TaskSets;
import io.kelvin.protocol.proto.FetchPartialRequest;
import io.kelvin.protocol.proto.FetchPartialResponse;
import io.kelvin.protocol.proto.PartialKey;
import io.kelvin.transport.Envelope;
import io.kelvin.transport.Payload;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Serves a holder's partial to the slice's owner, a bounded part at a time. */
public final class PartialExporter {
  private PartialExporter() {}

  public static CompletableFuture<Envelope<FetchPartialResponse>> export(
      QuerySession session, FetchPartialRequest request) {
    ExecutorResources resources = session.resources;
    // The last fragment can exceed the request's limit by a block.
    long byteCount = request.getMaxBytes() + session.layout.getBlockBytes();
    return new ResponseBuffers(resources.receivePool(), resources.context().loop())
        .createResponse(
            session.createBufferDeadlineMillis(), byteCount, () -> readPartial(session, request));
  }

  private static CompletableFuture<Envelope<FetchPartialResponse>> readPartial(
      QuerySession session, FetchPartialRequest request) {
    session.checkOpen();
    PartialKey key = request.getPartial();
    SlicePartial partial = session.partials.findPartial(key.getSlice(), key.getPartialId());
    if (partial == null) {
      throw PartialTable.createReleasedError(key.getSlice());
    }
    return session.partials.read(
        partial,
        () -> {
          boolean isSparse = session.layout.query().isEnabled(Optimization.SPARSE_REPLICAS);
          ByteString coverage = TaskSets.encode(partial.coverage);
          return session
              .resources
              .workers()
              .submitUrgent(session.priority, () -> encode(partial, coverage, request, isSparse));
        });
  }

  static Envelope<FetchPartialResponse> encode(
      SlicePartial partial, ByteString coverage, FetchPartialRequest request, boolean isSparse) {
    FetchPartialResponse.Builder response = FetchPartialResponse.newBuilder().setCoverage(coverage);
    Fragments fragments = new Fragments();
    int startIndex = 0;
    for (Map.Entry<Integer, SharedBlock> block : partial.sealBlocks().entrySet()) {
      int pieceCount = block.getValue().getPieceCount();
      for (int piece = Math.max(0, request.getFirstFragment() - startIndex);
          piece < pieceCount && response.getNextFragment() == 0;
          piece++) {
        if (fragments.getByteCount() >= request.getMaxBytes()) {
          response.setNextFragment(startIndex + piece);
        } else {
          ByteBuffer bytes = block.getValue().exportPiece(piece, isSparse);
          response.addFragments(fragments.addFragment(block.getKey(), bytes, false));
        }
      }
      startIndex += pieceCount;
    }
    return new Envelope<>(response.build(), Payload.wrap(fragments.createPayload()));
  }
}
