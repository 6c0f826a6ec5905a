package io.kelvin.coordinator.restore;

import io.kelvin.protocol.BackupFileName;
import io.kelvin.protocol.proto.CommandRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * The commands of one generation, from all its files. They form a tree, since coordinators that
 * have gone back in time continue on another branch.
 */
final class CommandGraph {
  private record State(long commandCount, long branchId) {}

  private final NavigableMap<State, CommandRecord> recordsByState =
      new TreeMap<>(
          Comparator.comparingLong(State::commandCount).thenComparingLong(State::branchId));

  void addRecord(CommandRecord record) {
    recordsByState.putIfAbsent(getState(record), record);
  }

  long getMaxVersion() {
    return recordsByState.values().stream().mapToLong(CommandRecord::getVersion).max().orElse(0);
  }

  long getMaxChangeCount() {
    return recordsByState.values().stream()
        .mapToLong(CommandRecord::getChangeCount)
        .max()
        .orElse(0);
  }

  /** Returns the consecutive commands after {@code snapshot} that reach the highest version. */
  List<CommandRecord> findPath(BackupFileName snapshot) {
    State start = new State(snapshot.commandCount(), snapshot.id());
    Set<State> reachable = new HashSet<>(Set.of(start));
    State end = start;
    long endVersion = snapshot.version();
    for (CommandRecord record : recordsByState.values()) {
      if (reachable.contains(getPreviousState(record))) {
        reachable.add(getState(record));
        if (record.getVersion() >= endVersion) {
          end = getState(record);
          endVersion = record.getVersion();
        }
      }
    }
    List<CommandRecord> path = new ArrayList<>();
    for (CommandRecord record = recordsByState.get(end);
        record != null && record.getCommandCount() > start.commandCount();
        record = recordsByState.get(getPreviousState(record))) {
      path.add(record);
    }
    return path.reversed();
  }

  private static State getState(CommandRecord record) {
    return new State(record.getCommandCount(), record.getBranchId());
  }

  private static State getPreviousState(CommandRecord record) {
    return new State(record.getCommandCount() - 1, record.getPreviousBranchId());
  }
}
