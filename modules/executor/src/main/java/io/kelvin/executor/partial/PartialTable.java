package io.kelvin.executor.partial;

import io.kelvin.core.Bounds;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.TaskSets;
import io.kelvin.protocol.proto.OpenQueryResponse;
import io.kelvin.protocol.proto.PartialInfo;
import io.kelvin.protocol.proto.UntouchedTasks;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The partials that one node holds for one query. It admits each task to a partial at most once,
 * and keeps readers apart from writers, so that a reader sees exactly the tasks of the coverage.
 * Confined to the event loop.
 */
public final class PartialTable {
  private record Waiter(BooleanSupplier isReady, Runnable action) {}

  private final QueryLayout layout;
  private final AccumulatorPool.Account account;
  private final Map<Integer, SlicePartial> partials = new TreeMap<>();
  private final Map<Integer, Long> greatestIds = new HashMap<>();
  private final Map<Integer, RoaringBitmap> untouchedTasks = new TreeMap<>();
  private final List<Waiter> waiters = new ArrayList<>();
  private final BlockSpiller spiller;
  private long minNewPartialId;
  private volatile boolean isClosed;

  public PartialTable(QueryLayout layout, AccumulatorPool.Account account) {
    spiller = new BlockSpiller(account);
    this.layout = layout;
    this.account = account;
  }

  public QueryLayout getLayout() {
    return layout;
  }

  public AccumulatorPool.Account getAccount() {
    return account;
  }

  public long getSpilledBytes() {
    return spiller.getSpilledBytes();
  }

  /** Refuses to create partials that earlier sessions named, and describes the existing ones. */
  public OpenQueryResponse beginSession(long sessionId) {
    minNewPartialId = sessionId;
    // An empty partial has no memory yet, and the last driver may have counted on a lost release.
    // A failed partial cannot be merged, so the new driver redoes its tasks.
    partials.values().stream()
        .filter(partial -> partial.isUnwritten() || partial.failure != null)
        .toList()
        .forEach(partial -> removePartial(partial.slice, partial.id));
    runWaiters();
    return describePartials();
  }

  /** Returns the partial, which is created if its id is new, or null if it has been released. */
  public @Nullable SlicePartial findPartial(int slice, long id) {
    SlicePartial partial = partials.get(slice);
    if (partial != null && partial.id == id) {
      return partial;
    }
    if (id <= Math.max(minNewPartialId, greatestIds.getOrDefault(slice, 0L))) {
      return null;
    }
    removePartial(slice, id);
    partial = new SlicePartial(slice, id, layout, account, spiller);
    spiller.addPartial(partial);
    partials.put(slice, partial);
    return partial;
  }

  /** Releases the slice's partial with this id, or any earlier one. */
  public void releasePartial(int slice, long id) {
    removePartial(slice, id);
    runWaiters();
  }

  private void removePartial(int slice, long id) {
    greatestIds.merge(slice, id, Math::max);
    SlicePartial partial = partials.get(slice);
    if (partial != null && partial.id <= id) {
      partials.remove(slice);
      partial.isReleased = true;
      partial.freeIfUnused();
    }
  }

  /**
   * Returns whether the partials show that no reading within {@code bounds} can change the result.
   * The query must be one that {@link io.kelvin.core.Query#keepsOnlyLatestReadings}.
   */
  public boolean isSuperseded(Bounds bounds) {
    return EarlyStop.isSuperseded(layout.blocks(), this::findUnreadBlock, bounds);
  }

  /** A reader uses its partial's blocks without their locks. */
  private @Nullable SharedBlock findUnreadBlock(int block) {
    SlicePartial partial = partials.get(layout.getSlice(block));
    return partial == null || partial.readerCount > 0 ? null : partial.findBlock(block);
  }

  public void recordUntouched(int slice, int task) {
    untouchedTasks.computeIfAbsent(slice, key -> new RoaringBitmap()).add(task);
  }

  /**
   * Begins the task's update of those targets that do not contain it yet, and returns them. The
   * caller then calls {@link #endWrite}.
   *
   * @param checkSession throws if the task's session has been fenced
   */
  public CompletableFuture<List<SlicePartial>> beginWrite(
      int task, List<SlicePartial> targets, Runnable checkSession) {
    return runWhen(
        () ->
            targets.stream()
                .allMatch(target -> target.readerCount == 0 && !target.writingTasks.contains(task)),
        () -> {
          checkSession.run();
          targets.forEach(PartialTable::checkIntact);
          List<SlicePartial> writable =
              targets.stream()
                  .filter(target -> !target.isReleased && !target.coverage.contains(task))
                  .toList();
          for (SlicePartial target : writable) {
            target.unsealBlocks();
            target.writingTasks.add(task);
          }
          return writable;
        });
  }

  /** Ends an update; {@code failure} is set if it stopped midway. */
  public void endWrite(int task, List<SlicePartial> targets, @Nullable Throwable failure) {
    for (SlicePartial target : targets) {
      target.writingTasks.remove(task);
      if (failure != null) {
        target.failure = KelvinException.from(failure);
      } else {
        target.coverage.add(task);
      }
      target.freeIfUnused();
    }
    runWaiters();
  }

  /** Starts {@code job} when no update is running, and holds updates back until it ends. */
  public <T> CompletableFuture<T> read(SlicePartial partial, Supplier<CompletableFuture<T>> job) {
    return runWhen(
            partial.writingTasks::isEmpty,
            () -> {
              checkIntact(partial);
              if (partial.isReleased) {
                throw createReleasedError(partial.slice);
              }
              return ++partial.readerCount;
            })
        .thenCompose(
            readerCount ->
                job.get()
                    .whenComplete(
                        (value, failure) -> {
                          partial.readerCount--;
                          partial.freeIfUnused();
                          runWaiters();
                        }));
  }

  /** Any thread can call it. */
  public boolean isClosed() {
    return isClosed;
  }

  public void close() {
    isClosed = true;
    minNewPartialId = Long.MAX_VALUE;
    List.copyOf(partials.keySet()).forEach(slice -> removePartial(slice, Long.MAX_VALUE));
    account.close();
    runWaiters();
  }

  public static KelvinException createReleasedError(int slice) {
    return new KelvinException(
        ErrorCode.FENCED, "the partial of slice " + slice + " has been released");
  }

  private static void checkIntact(SlicePartial partial) {
    if (partial.failure != null) {
      throw partial.failure;
    }
  }

  private OpenQueryResponse describePartials() {
    OpenQueryResponse.Builder response =
        OpenQueryResponse.newBuilder().setDenseBytes(account.getDenseBytes());
    for (SlicePartial partial : partials.values()) {
      response.addPartials(
          PartialInfo.newBuilder()
              .setSlice(partial.slice)
              .setPartialId(partial.id)
              .setCoverage(TaskSets.encode(partial.coverage))
              .setWritingTasks(TaskSets.encode(partial.writingTasks)));
    }
    untouchedTasks.forEach(
        (slice, tasks) ->
            response.addUntouched(
                UntouchedTasks.newBuilder().setSlice(slice).setTasks(TaskSets.encode(tasks))));
    return response.build();
  }

  private <T> CompletableFuture<T> runWhen(BooleanSupplier isReady, Supplier<T> action) {
    CompletableFuture<Boolean> readiness = new CompletableFuture<>();
    CompletableFuture<T> result = readiness.thenApply(ready -> action.get());
    if (isReady.getAsBoolean()) {
      readiness.complete(true);
    } else {
      waiters.add(new Waiter(isReady, () -> readiness.complete(true)));
    }
    return result;
  }

  private void runWaiters() {
    for (int index = 0; index < waiters.size(); index++) {
      if (waiters.get(index).isReady().getAsBoolean()) {
        waiters.remove(index).action().run();
        index = -1;
      }
    }
  }
}
