package io.kelvin.executor.finish;

import com.google.protobuf.ByteString;
import io.kelvin.aggregate.BlockPartial;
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
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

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

  private static Envelope<FetchPartialResponse> encode(
      SlicePartial partial, ByteString coverage, FetchPartialRequest request, boolean isSparse) {
    FetchPartialResponse.Builder response = FetchPartialResponse.newBuilder().setCoverage(coverage);
    Fragments fragments = new Fragments();
    int index = 0;
    for (Map.Entry<Integer, SharedBlock> block : partial.sealBlocks().entrySet()) {
      for (Supplier<ByteBuffer> piece : listPieces(block.getValue(), isSparse)) {
        if (index >= request.getFirstFragment() && response.getNextFragment() == 0) {
          if (fragments.getByteCount() >= request.getMaxBytes()) {
            response.setNextFragment(index);
          } else {
            response.addFragments(fragments.addFragment(block.getKey(), piece.get(), false));
          }
        }
        index++;
      }
    }
    return new Envelope<>(response.build(), Payload.wrap(fragments.createPayload()));
  }

  private static List<Supplier<ByteBuffer>> listPieces(SharedBlock block, boolean isSparse) {
    List<Supplier<ByteBuffer>> pieces = new ArrayList<>(block.getSpilledPieces());
    for (BlockPartial stripe : block.getStripes()) {
      IntStream.range(0, stripe.getPieceCount())
          .forEach(
              piece ->
                  pieces.add(
                      () -> isSparse ? stripe.exportPiece(piece) : stripe.exportDensePiece(piece)));
    }
    return pieces;
  }
}
