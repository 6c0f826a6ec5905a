package io.kelvin.coordinator.backup;

import com.google.protobuf.ByteString;
import com.google.protobuf.Parser;
import io.kelvin.catalog.CatalogSnapshot;
import io.kelvin.catalog.CatalogState;
import io.kelvin.catalog.CommandFrames;
import io.kelvin.consensus.ReplicatedState;
import io.kelvin.protocol.proto.BackupProgress;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.CommandRecord;
import io.kelvin.protocol.proto.CommandResult;
import java.io.IOException;
import java.io.InputStream;
import java.util.Collection;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Applies commands to the catalog, and keeps those that the storage nodes may lack. Every member
 * has one, so that a new leader continues the backup where its predecessor stopped.
 */
public final class CommandBuffer implements ReplicatedState<Command, CommandResult> {
  /** The heap that an entry takes beside its frame. */
  private static final int ENTRY_OVERHEAD_BYTES = 160;

  record Entry(long runningTimeMillis, ByteString frame) {}

  private final CatalogState catalog;
  private final long capacityBytes;
  private final NavigableMap<Long, Entry> entriesByCount = new TreeMap<>();
  private long heldBytes;
  private BackupProgress progress = BackupProgress.getDefaultInstance();

  /** Beyond {@code capacityBytes} the oldest commands are dropped, and a snapshot replaces them. */
  public CommandBuffer(CatalogState catalog, long capacityBytes) {
    this.catalog = catalog;
    this.capacityBytes = capacityBytes;
  }

  @Override
  public Parser<Command> getCommandParser() {
    return catalog.getCommandParser();
  }

  @Override
  public CommandResult apply(Command command) {
    long previousBranchId = catalog.getLatestBranchId();
    try {
      return catalog.apply(command);
    } finally {
      // A rejected command also advances the command count and the running time.
      addCommand(command, previousBranchId);
    }
  }

  @Override
  public long getDigest() {
    return catalog.getDigest();
  }

  @Override
  public CatalogSnapshot captureSnapshot() {
    return catalog.captureSnapshot();
  }

  @Override
  public void discardState() {
    catalog.discardState();
    dropEntries(Long.MAX_VALUE);
  }

  @Override
  public Runnable readSnapshot(InputStream input) throws IOException {
    Runnable replaceState = catalog.readSnapshot(input);
    return () -> {
      replaceState.run();
      dropEntries(Long.MAX_VALUE);
    };
  }

  /** Returns what the latest command states of the backups. */
  BackupProgress getProgress() {
    return progress;
  }

  /** Returns the command count of the oldest entry, or else of the next one. */
  long getFirstCount() {
    return entriesByCount.isEmpty() ? catalog.getCommandCount() + 1 : entriesByCount.firstKey();
  }

  Collection<Entry> getEntriesAfter(long commandCount) {
    return entriesByCount.tailMap(commandCount, false).values();
  }

  long getLatestBranchId() {
    return catalog.getLatestBranchId();
  }

  private void addCommand(Command command, long previousBranchId) {
    if (!command.hasRunningTimeMillis()) {
      // The commands of earlier releases are not counted, so only a snapshot can include them.
      dropEntries(Long.MAX_VALUE);
      return;
    }
    ByteString frame =
        CommandFrames.encodeRecord(
            CommandRecord.newBuilder()
                .setCommandCount(catalog.getCommandCount())
                .setPreviousBranchId(previousBranchId)
                .setBranchId(catalog.getLatestBranchId())
                .setVersion(catalog.getVersion())
                .setChangeCount(catalog.getPosition().getChangeCount())
                .setCommand(command.toByteString())
                .build());
    entriesByCount.put(catalog.getCommandCount(), new Entry(catalog.getRunningTimeMillis(), frame));
    heldBytes += frame.size() + ENTRY_OVERHEAD_BYTES;
    if (command.hasBackupProgress()) {
      progress = command.getBackupProgress();
      dropEntries(progress.getCommandCount());
    }
    while (heldBytes > capacityBytes && entriesByCount.size() > 1) {
      dropEntries(entriesByCount.firstKey());
    }
  }

  private void dropEntries(long lastCount) {
    NavigableMap<Long, Entry> dropped = entriesByCount.headMap(lastCount, true);
    dropped.values().forEach(entry -> heldBytes -= entry.frame().size() + ENTRY_OVERHEAD_BYTES);
    dropped.clear();
  }
}
