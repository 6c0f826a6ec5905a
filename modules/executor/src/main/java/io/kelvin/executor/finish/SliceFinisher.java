package io.kelvin.executor.finish;

import com.google.protobuf.ByteString;
import io.kelvin.aggregate.BlockPartial;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.executor.partial.Fragments;
import io.kelvin.executor.partial.PartialTable;
import io.kelvin.executor.partial.QueryLayout;
import io.kelvin.executor.partial.SharedBlock;
import io.kelvin.executor.partial.SlicePartial;
import io.kelvin.executor.session.ExecutorResources;
import io.kelvin.executor.session.QuerySession;
import io.kelvin.protocol.ExecutorMethods;
import io.kelvin.protocol.MemoryBudget;
import io.kelvin.protocol.TaskSets;
import io.kelvin.protocol.proto.AttemptReport;
import io.kelvin.protocol.proto.FetchPartialRequest;
import io.kelvin.protocol.proto.FetchPartialResponse;
import io.kelvin.protocol.proto.FinishSlice;
import io.kelvin.protocol.proto.Fragment;
import io.kelvin.protocol.proto.PartialRef;
import io.kelvin.protocol.proto.StateRef;
import io.kelvin.protocol.proto.WorkStats;
import io.kelvin.transport.Envelope;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An owner's attempt to finish a slice: merge the holders' partials, check their coverage, encode,
 * and store. It merges into a copy, so that a failed attempt leaves every partial as it was.
 */
public final class SliceFinisher {
  private static final int MIN_FETCH_BYTES = 64 << 10;
  private static final int MAX_FETCH_BYTES = 1 << 20;

  private final QuerySession session;
  private final ExecutorResources resources;
  private final QueryLayout layout;
  private final FinishSlice command;
  private final AttemptReport.Builder report;
  private final WorkStats.Builder stats;
  private final CoverageCheck coverageCheck;
  private final List<PartialRef> remoteSources = new ArrayList<>();
  private final Queue<StateRef> keptStates;
  private final int fetchCount;
  private final int fetchBytes;
  private final Map<Integer, BlockPartial> mergedBlocks = new TreeMap<>();
  private @Nullable PartialRef localSource;

  public SliceFinisher(QuerySession session, FinishSlice command, AttemptReport.Builder report) {
    this.session = session;
    this.command = command;
    this.report = report;
    resources = session.resources;
    layout = session.layout;
    stats = report.getStatsBuilder();
    coverageCheck =
        new CoverageCheck(
            command.getSlice(),
            TaskSets.decode(command.getPossibleTasks()),
            TaskSets.decode(command.getUntouchedTasks()));
    for (PartialRef source : command.getSourcesList()) {
      if (source.getAddress().isEmpty()) {
        localSource = source;
      } else {
        remoteSources.add(source);
      }
    }
    // In the driver's order, all owners would fetch from the same holder at the same time.
    Collections.shuffle(remoteSources, resources.context().random());
    keptStates = new ArrayDeque<>(command.getStatesList());
    if (!command.getKeptTasks().isEmpty()) {
      coverageCheck.addPartial(TaskSets.decode(command.getKeptTasks()));
    }
    fetchCount =
        new MemoryBudget(resources.context().node().getMemoryBudgetBytes())
            .getParallelFetchCount(
                remoteSources.size() + keptStates.size(), layout.getBlockBytes());
    fetchBytes =
        Math.clamp(
            command.getBufferBytes() / Math.max(1, fetchCount), MIN_FETCH_BYTES, MAX_FETCH_BYTES);
  }

  /** Completes when the report is filled in. */
  public CompletableFuture<?> run() {
    long responseBytes =
        Math.min(command.getBufferBytes(), Math.max(fetchBytes, layout.getBlockBytes()));
    long bufferBytes =
        2 * command.getBufferBytes()
            + Math.max(fetchCount * responseBytes, StateKeeper.getRoundBytes(command));
    return resources
        .finishPool()
        .runWithBytes(
            session.createBufferDeadlineMillis(),
            bufferBytes,
            () -> {
              session.checkOpen();
              long startNanos = resources.getNanos();
              return CompletableFuture.allOf(
                      Stream.generate(this::fetchSources)
                          .limit(fetchCount)
                          .toArray(CompletableFuture[]::new))
                  .thenRun(() -> stats.setMergeNanos(resources.getNanos() - startNanos))
                  .thenCompose(fetched -> encodeSlice())
                  .whenComplete(
                      (pack, failure) -> mergedBlocks.values().forEach(BlockPartial::close))
                  .whenComplete(
                      (pack, failure) ->
                          resources
                              .speedMeter()
                              .recordSlice(layout.queryId(), command.getBufferBytes(), stats))
                  .thenCompose(pack -> new PackStore(session, command, report).store(pack));
            });
  }

  /** Merges kept states and remote sources, one after another, until none remains. */
  private CompletableFuture<Void> fetchSources() {
    if (keptStates.isEmpty() && remoteSources.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Void> merge =
        keptStates.isEmpty()
            ? fetchFragments(remoteSources.removeLast(), 0, null)
            : new StateTransfer(session, command, report, this::getMergedBlock)
                .mergeState(keptStates.remove());
    return merge
        .whenComplete(
            (value, failure) -> {
              if (failure != null) {
                keptStates.clear();
                remoteSources.clear();
              }
            })
        .thenCompose(fetched -> fetchSources());
  }

  private CompletableFuture<Void> fetchFragments(
      PartialRef source, int firstFragment, @Nullable ByteString earlierCoverage) {
    FetchPartialRequest request =
        FetchPartialRequest.newBuilder()
            .setPartial(session.createKey(source))
            .setFirstFragment(firstFragment)
            .setMaxBytes(fetchBytes)
            .build();
    return session
        .callPeer(source.getAddress(), ExecutorMethods.FETCH_PARTIAL, Envelope.of(request))
        .whenComplete(
            (response, failure) -> {
              if (failure != null) {
                report.addFailedAddresses(source.getAddress());
              }
            })
        .thenCompose(this::mergeResponse)
        .thenCompose(
            response -> {
              if (earlierCoverage == null) {
                coverageCheck.addPartial(TaskSets.decode(response.getCoverage()));
              } else if (!earlierCoverage.equals(response.getCoverage())) {
                throw new KelvinException(ErrorCode.FENCED, "a partial changed while it was read");
              }
              return response.getNextFragment() == 0
                  ? CompletableFuture.completedFuture(null)
                  : fetchFragments(source, response.getNextFragment(), response.getCoverage());
            });
  }

  private CompletableFuture<FetchPartialResponse> mergeResponse(
      Envelope<FetchPartialResponse> response) {
    stats.setBytesMerged(stats.getBytesMerged() + response.payload().getLength());
    return resources
        .workers()
        .submitUrgent(
            session.priority,
            () -> {
              ByteBuffer payload = response.payload().getBuffer();
              for (Fragment fragment : response.message().getFragmentsList()) {
                BlockPartial block = getMergedBlock(fragment.getBlock());
                synchronized (block) {
                  Fragments.applyFragment(fragment, payload, block);
                }
              }
              return response.message();
            })
        .whenComplete((value, failure) -> response.payload().close());
  }

  private synchronized BlockPartial getMergedBlock(int block) {
    return mergedBlocks.computeIfAbsent(
        block, key -> layout.newBlockPartial(session.partials.getAccount()));
  }

  private CompletableFuture<ByteBuffer> encodeSlice() {
    if (localSource == null) {
      return submitEncoding(Map::of);
    }
    SlicePartial local =
        session.partials.findPartial(command.getSlice(), localSource.getPartialId());
    if (local == null) {
      throw PartialTable.createReleasedError(command.getSlice());
    }
    return session.partials.read(
        local,
        () ->
            CompletableFuture.completedFuture(local.coverage)
                .thenAccept(coverageCheck::addPartial)
                .thenCompose(added -> submitEncoding(local::sealBlocks)));
  }

  private CompletableFuture<ByteBuffer> submitEncoding(
      Supplier<Map<Integer, SharedBlock>> localBlocks) {
    coverageCheck.checkComplete();
    StateKeeper keeper = StateKeeper.open(session, command, stats);
    CompletableFuture<ByteBuffer> encoding =
        resources
            .workers()
            .submitUrgent(session.priority, () -> encodeBlocks(localBlocks.get(), keeper));
    return keeper == null ? encoding : keeper.writeAfter(encoding);
  }

  /** Keeps the node from being evicted as stalled, or throws if the query has ended. */
  private void recordStep() {
    session.checkOpen();
    resources.workers().recordStep();
  }

  private ByteBuffer encodeBlocks(
      Map<Integer, SharedBlock> localBlocks, @Nullable StateKeeper keeper) {
    long startNanos = resources.getNanos();
    Map<Integer, BlockPartial> finalBlocks = new TreeMap<>();
    localBlocks.forEach(
        (block, shared) -> {
          shared
              .getSpilledPieces()
              .forEach(
                  piece -> {
                    recordStep();
                    getMergedBlock(block).importPiece(piece.get());
                  });
          List<BlockPartial> stripes = shared.getStripes();
          if (stripes.size() == 1 && !mergedBlocks.containsKey(block)) {
            finalBlocks.put(block, stripes.getFirst());
          } else {
            stripes.forEach(stripe -> getMergedBlock(block).merge(stripe));
          }
        });
    finalBlocks.putAll(mergedBlocks);
    ByteBuffer pack = PackEncoder.encodePack(layout, finalBlocks, this::recordStep);
    stats.setEncodeNanos(resources.getNanos() - startNanos);
    if (keeper != null) {
      keeper.exportBlocks(finalBlocks);
    }
    return pack;
  }
}
