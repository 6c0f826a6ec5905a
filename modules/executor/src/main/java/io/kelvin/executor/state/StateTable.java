package io.kelvin.executor.state;

import io.kelvin.protocol.proto.StateRef;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Places the segments of kept states in a file that is a ring buffer, so that new states evict the
 * oldest. It does no I/O, and is not thread-safe.
 */
final class StateTable {
  /** The heap bytes of a segment's location, and of its state if that has no other. */
  static final int LOCATION_MEMORY_BYTES = 320;

  /** The state of one slice. */
  static final class State {
    final long planHash;
    final StateRef ref;
    final List<Location> locations = new ArrayList<>(1);

    /** Whether all segments have been written. */
    boolean isComplete;

    State(long planHash, StateRef ref) {
      this.planHash = planHash;
      this.ref = ref;
    }
  }

  /** Where the file has one segment. */
  static final class Location {
    final State state;
    final long position;
    final int length;
    final int firstBlock;
    final int lastBlock;
    int checksum;

    private Location(State state, long position, StateSegment segment) {
      this.state = state;
      this.position = position;
      length = segment.getLength();
      firstBlock = segment.getFirstBlock();
      lastBlock = segment.getLastBlock();
    }
  }

  private final Map<Long, State> statesById = new LinkedHashMap<>();
  private final NavigableMap<Long, Location> locationsByEnd = new TreeMap<>();
  private final long maxLocationCount;
  private long capacityBytes;
  private long nextPosition;

  /** Creates a table with a capacity of 0 that takes at most {@code maxMemoryBytes} of heap. */
  StateTable(long maxMemoryBytes) {
    maxLocationCount = maxMemoryBytes / LOCATION_MEMORY_BYTES;
  }

  long getCapacityBytes() {
    return capacityBytes;
  }

  /** Sets the file's greatest length, and removes the states that have bytes beyond it. */
  void setCapacityBytes(long newCapacityBytes) {
    capacityBytes = newCapacityBytes;
    evictRange(capacityBytes, Long.MAX_VALUE);
  }

  void addState(State state) {
    limitMemory();
    statesById.put(state.ref.getStateId(), state);
  }

  @Nullable State findState(long stateId) {
    return statesById.get(stateId);
  }

  boolean containsState(State state) {
    return statesById.containsKey(state.ref.getStateId());
  }

  List<StateRef> listCompleteStates(long planHash) {
    return statesById.values().stream()
        .filter(state -> state.planHash == planHash && state.isComplete)
        .map(state -> state.ref)
        .toList();
  }

  /** Appends a location to {@code state}, or removes the state if it does not fit. */
  void placeSegment(State state, StateSegment segment) {
    if (segment.getLength() > capacityBytes || !containsState(state)) {
      removeState(state);
      return;
    }
    long position = nextPosition + segment.getLength() > capacityBytes ? 0 : nextPosition;
    nextPosition = position + segment.getLength();
    evictRange(position, nextPosition);
    limitMemory();
    if (containsState(state)) {
      state.locations.add(new Location(state, position, segment));
      locationsByEnd.put(nextPosition, state.locations.getLast());
    }
  }

  /** Has no effect if the state has been removed. */
  void removeState(State state) {
    if (statesById.remove(state.ref.getStateId()) != null) {
      state.locations.forEach(
          location -> locationsByEnd.remove(location.position + location.length));
    }
  }

  void clear() {
    statesById.clear();
    locationsByEnd.clear();
  }

  /** Makes room for one more state or location. */
  private void limitMemory() {
    while (Math.max(statesById.size(), locationsByEnd.size()) >= maxLocationCount) {
      removeState(statesById.values().iterator().next());
    }
  }

  private void evictRange(long start, long end) {
    Map.Entry<Long, Location> next = locationsByEnd.higherEntry(start);
    for (;
        next != null && next.getValue().position < end;
        next = locationsByEnd.higherEntry(start)) {
      removeState(next.getValue().state);
    }
  }
}
