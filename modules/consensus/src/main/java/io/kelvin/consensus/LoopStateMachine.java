package io.kelvin.consensus;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.kelvin.consensus.proto.CommandBatch;
import io.kelvin.transport.EventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ratis's view of a {@link ReplicatedState}. Ratis's updater thread parses each entry and waits
 * while the event loop applies it. Snapshots are captured on the loop and written in the
 * background; Ratis learns of one only when its file is durable.
 */
final class LoopStateMachine<C extends MessageLite, R> extends BaseStateMachine {
  private static final Logger LOGGER = LoggerFactory.getLogger(LoopStateMachine.class);

  /**
   * The log grows by this share of the last snapshot before the next, which bounds the rewrites.
   */
  private static final int SNAPSHOT_LENGTH_DIVISOR = 16;

  private static final long FETCH_RETRY_MILLIS = 100;
  private static final int FETCH_COUNT_PER_WARNING = 100;

  /** What the state machine needs from its owner. Both can be called on any thread. */
  interface Callbacks {
    void onLeadershipChanged();

    /** Makes Ratis call {@link LoopStateMachine#takeSnapshot}. */
    void requestSnapshot();
  }

  private final ReplicatedState<C, R> state;
  private final CommandPipeline<C, R> pipeline;
  private final DigestHistory digests;
  private final StateFetcher fetcher;
  private final EventLoop loop;
  private final SnapshotStore store;
  private final ConfigurationCopy configurationCopy;
  private final LogDirectorySync directorySync;
  private final RaftOptions options;
  private final long snapshotThresholdBytes;
  private final Callbacks callbacks;

  /** Keeps a snapshot writer from starting once {@link #stop} has looked for one. */
  private final Object writerLock = new Object();

  private volatile LifeCycle.State lifeCycleState = LifeCycle.State.NEW;
  private volatile boolean isStopping;
  private volatile @Nullable Thread snapshotWriter;

  /** The position of the snapshot that has been written and awaits {@link #takeSnapshot}. */
  private volatile @Nullable TermIndex writtenPosition;

  /** Confined to the updater thread. */
  private long bytesSinceSnapshot;

  /** The latest snapshot leads to a state that has diverged. Confined to the updater thread. */
  private boolean isSnapshotObsolete;

  LoopStateMachine(
      ReplicatedState<C, R> state,
      CommandPipeline<C, R> pipeline,
      DigestHistory digests,
      StateFetcher fetcher,
      EventLoop loop,
      RaftOptions options,
      Callbacks callbacks) {
    this.state = state;
    this.pipeline = pipeline;
    this.digests = digests;
    this.fetcher = fetcher;
    this.loop = loop;
    this.callbacks = callbacks;
    store = new SnapshotStore(options.directory());
    configurationCopy = new ConfigurationCopy(options.directory());
    directorySync = new LogDirectorySync(options.directory());
    this.options = options;
    snapshotThresholdBytes = options.snapshotThresholdBytes();
  }

  /** Checks the files that Ratis reads before it calls {@link #initialize}. */
  void recoverMetadata() throws IOException {
    Path metadata = RatisSettings.getLogDirectory(options.directory()).resolve("raft-meta");
    if (!Files.exists(metadata) && (configurationCopy.exists() || store.hasSnapshot())) {
      // Ratis would format the directory, which deletes the snapshot.
      throw new IOException(metadata + " is missing");
    }
    if (isEmptyFile(metadata)) {
      // LogRecovery raises this term to the log's, and RestartGate covers the lost vote.
      LOGGER.warn("{} is empty; taking the term from the log", metadata);
      Files.writeString(
          metadata, "term=0\nvotedFor=\n", StandardOpenOption.WRITE, StandardOpenOption.SYNC);
    }
    Path bootstrapConfiguration = metadata.resolveSibling("raft-meta.bootstrap");
    if (isEmptyFile(bootstrapConfiguration)) {
      // Ratis writes it again from the configured members.
      Files.delete(bootstrapConfiguration);
    }
    configurationCopy.recoverOriginal();
  }

  /** Ratis renames its temporary file even if the write has failed, as on a full disk. */
  private static boolean isEmptyFile(Path file) throws IOException {
    return Files.exists(file) && Files.size(file) == 0;
  }

  @Override
  public LogDirectorySync data() {
    return directorySync;
  }

  @Override
  public SnapshotStore getStateMachineStorage() {
    return store;
  }

  @Override
  public LifeCycle.State getLifeCycleState() {
    return lifeCycleState;
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage storage)
      throws IOException {
    super.initialize(server, groupId, storage);
    store.init(storage);
    loadLatestSnapshot();
    SingleFileSnapshotInfo snapshot = store.getLatestSnapshot();
    TermIndex position = snapshot == null ? TermIndex.INITIAL_VALUE : snapshot.getTermIndex();
    new LogRecovery(storage, position, options.members().size() > 1).recoverLog();
    directorySync.syncDirectory();
    // Ratis may have created these directories, and has not synced them.
    Path raftDirectory = options.directory().toAbsolutePath();
    SnapshotStore.syncPath(RatisSettings.getGroupDirectory(raftDirectory));
    SnapshotStore.syncPath(raftDirectory);
    SnapshotStore.syncPath(raftDirectory.resolveSibling(""));
  }

  @Override
  public void notifyConfigurationChanged(
      long term, long index, RaftConfigurationProto configuration) {
    LogEntryProto entry =
        LogEntryProto.newBuilder()
            .setTerm(term)
            .setIndex(index)
            .setConfigurationEntry(configuration)
            .build();
    try {
      configurationCopy.writeCopy(entry.toByteArray());
      directorySync.syncDirectory();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot store the configuration at index " + index, e);
    }
  }

  /** Ratis calls this directly before it publishes a received snapshot. */
  @Override
  public void pause() {
    try {
      store.syncTransfer();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot sync the received snapshot", e);
    }
    lifeCycleState = LifeCycle.State.PAUSED;
  }

  @Override
  public void reinitialize() throws IOException {
    store.refreshLatest();
    runOnLoop(this::discardState);
    loadLatestSnapshot();
  }

  private void loadLatestSnapshot() throws IOException {
    SingleFileSnapshotInfo snapshot = store.getLatestSnapshot();
    if (snapshot != null) {
      replaceState(store.readSnapshot(snapshot, state), snapshot.getIndex());
      setLastAppliedTermIndex(snapshot.getTermIndex());
      bytesSinceSnapshot = 0;
    }
    lifeCycleState = LifeCycle.State.RUNNING;
  }

  private void discardState() {
    state.discardState();
    digests.discardDigests();
  }

  private void replaceState(Runnable replacement, long index) throws IOException {
    runOnLoop(
        () -> {
          replacement.run();
          digests.resetState(index, state.getDigest());
        });
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    TermIndex position = TermIndex.valueOf(entry);
    try {
      CommandBatch batch =
          CommandBatch.parseFrom(entry.getStateMachineLogEntry().getLogData().toByteArray());
      if (batch.getFormatVersion() != CommandPipeline.FORMAT_VERSION) {
        throw new IOException("its format version is " + batch.getFormatVersion());
      }
      if (batch.getTerm() == entry.getTerm()) {
        applyBatch(batch, entry.getIndex());
      }
      updateLastAppliedTermIndex(position);
      bytesSinceSnapshot += entry.getSerializedSize();
      startSnapshotIfDue(position);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot apply log entry " + position, e);
    }
    return CompletableFuture.completedFuture(Message.EMPTY);
  }

  private void applyBatch(CommandBatch batch, long index) throws IOException {
    if (batch.hasDigest()) {
      digests.compareDigest(batch.getDigest());
    }
    if (digests.hasDiverged() && !isStopping) {
      recoverState(index);
    }
    // A state from another member can be ahead of this one's log.
    if (index <= digests.getStateIndex()) {
      return;
    }
    List<C> commands = new ArrayList<>();
    for (ByteString command : batch.getCommandsList()) {
      commands.add(state.getCommandParser().parseFrom(command));
    }
    runOnLoop(
        () -> {
          pipeline.applyBatch(batch, commands);
          digests.addDigest(index, state.getDigest());
        });
  }

  /**
   * Replaces the state with one that includes the entry {@code index}, and applies nothing until
   * then. The log is intact, so the member still stores entries and votes.
   */
  private void recoverState(long index) throws IOException {
    LOGGER.error(
        "the catalog of coordinator {} differs from the leader's before log entry {}. It neither"
            + " serves nor leads until it has copied that of another coordinator",
        options.selfId(),
        index);
    runOnLoop(this::discardState);
    for (int fetchCount = 1; !isStopping; fetchCount++) {
      StateFetcher.FetchedState fetched;
      try {
        fetched = fetcher.fetchState(index);
      } catch (IOException e) {
        if (fetchCount % FETCH_COUNT_PER_WARNING == 0) {
          LOGGER.warn(
              "{}. If none can, stop all, run 'kelvin cluster fetch-backup', and restore that file",
              e.getMessage());
        }
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(FETCH_RETRY_MILLIS));
        continue;
      }
      replaceState(fetched.replaceState(), fetched.index());
      isSnapshotObsolete = true;
      LOGGER.info(
          "the catalog has been copied from {}, at log entry {}",
          fetched.memberId(),
          fetched.index());
      return;
    }
  }

  /** Runs {@code action} on the loop and waits for it. If it fails, so does the loop. */
  private void runOnLoop(Runnable action) throws IOException {
    CompletableFuture<Boolean> hasSucceeded = new CompletableFuture<>();
    loop.execute(
        () -> {
          try {
            if (!isStopping) {
              action.run();
            }
            hasSucceeded.complete(true);
          } finally {
            hasSucceeded.complete(false);
          }
        });
    // A closed loop discards its actions, so the wait also watches isStopping.
    while (!isStopping) {
      try {
        if (!hasSucceeded.get(100, TimeUnit.MILLISECONDS)) {
          throw new IOException("the state machine failed");
        }
        return;
      } catch (TimeoutException _) {
        // The loop is busy.
      } catch (InterruptedException | ExecutionException e) {
        throw new IOException("the wait for the event loop failed", e);
      }
    }
  }

  private void startSnapshotIfDue(TermIndex position) throws IOException {
    long threshold =
        Math.max(snapshotThresholdBytes, store.getLatestLength() / SNAPSHOT_LENGTH_DIVISOR);
    Thread writer = snapshotWriter;
    if ((bytesSinceSnapshot < threshold && !isSnapshotObsolete)
        || position.getIndex() < digests.getStateIndex()
        || (writer != null && writer.isAlive())) {
      return;
    }
    bytesSinceSnapshot = 0;
    if (writtenPosition != null) {
      callbacks.requestSnapshot();
      return;
    }
    isSnapshotObsolete = false;
    runOnLoop(() -> startWriter(state.captureSnapshot(), position));
  }

  private void startWriter(ReplicatedState.Snapshot snapshot, TermIndex position) {
    synchronized (writerLock) {
      if (!isStopping) {
        snapshotWriter =
            Thread.ofPlatform()
                .name("raft-snapshot")
                .daemon()
                .start(() -> writeSnapshot(snapshot, position));
      }
    }
  }

  private void writeSnapshot(ReplicatedState.Snapshot snapshot, TermIndex position) {
    try {
      store.writeTemporary(snapshot);
      writtenPosition = position;
      callbacks.requestSnapshot();
    } catch (IOException e) {
      LOGGER.warn("cannot write the snapshot at {}; the log stays uncompacted", position, e);
    }
  }

  @Override
  public long takeSnapshot() throws IOException {
    TermIndex position = writtenPosition;
    if (position != null) {
      writtenPosition = null;
      store.publishTemporary(position);
    }
    return store.getLatestIndex();
  }

  @Override
  public void notifyLeaderReady() {
    callbacks.onLeadershipChanged();
  }

  @Override
  public void notifyNotLeader(Collection<TransactionContext> pendingEntries) {
    callbacks.onLeadershipChanged();
  }

  @Override
  public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto failedEntry) {
    if (!isStopping) {
      loop.execute(
          () -> {
            throw new IllegalStateException("cannot write the Raft log", cause);
          });
    }
  }

  /**
   * Stops applying entries and taking snapshots, and waits for a snapshot that is being written.
   */
  void stop() throws InterruptedException {
    synchronized (writerLock) {
      isStopping = true;
    }
    Thread writer = snapshotWriter;
    if (writer != null) {
      writer.join();
    }
  }
}
