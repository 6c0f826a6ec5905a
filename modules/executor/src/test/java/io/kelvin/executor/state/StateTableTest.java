package io.kelvin.executor.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.executor.state.StateTable.Location;
import io.kelvin.executor.state.StateTable.State;
import io.kelvin.protocol.proto.StateRef;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class StateTableTest {
  private static final int MAX_ENTRY_COUNT = 12;

  private final StateTable table =
      new StateTable((long) MAX_ENTRY_COUNT * StateTable.LOCATION_MEMORY_BYTES);
  private final List<State> states = new ArrayList<>();

  private State addState(int... pieceLengths) {
    State state = new State(1, StateRef.newBuilder().setStateId(states.size()).build());
    states.add(state);
    table.addState(state);
    for (int length : pieceLengths) {
      StateSegment segment = new StateSegment();
      segment.addPiece(0, ByteBuffer.allocate(length));
      table.placeSegment(state, segment);
    }
    return state;
  }

  private List<State> listKeptStates() {
    return states.stream().filter(table::containsState).toList();
  }

  @Test
  void newStatesEvictTheOldest() {
    table.setCapacityBytes(1000);
    for (int count = 0; count < 8; count++) {
      addState(292);
    }
    addState(1000);

    assertEquals(states.subList(5, 8), listKeptStates());
  }

  @Test
  void statesAreWholeDisjointAndWithinTheLimits() {
    RandomGenerator random = new SplittableRandom(1);
    for (int round = 0; round < 2000; round++) {
      if (round % 50 == 0) {
        table.setCapacityBytes(random.nextInt(3000));
      }
      int[] lengths = random.ints(random.nextInt(4), 1, 200).toArray();
      State added = addState(lengths);

      assertTrue(!table.containsState(added) || added.locations.size() == lengths.length);
      List<Location> locations =
          listKeptStates().stream()
              .flatMap(state -> state.locations.stream())
              .sorted(Comparator.comparingLong(location -> location.position))
              .toList();
      long end = 0;
      for (Location location : locations) {
        assertTrue(location.position >= end);
        end = location.position + location.length;
      }
      assertTrue(end <= table.getCapacityBytes());
      assertTrue(Math.max(locations.size(), listKeptStates().size()) <= MAX_ENTRY_COUNT);
    }
  }
}
