package io.kelvin.compute;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;

/**
 * A bipartite matching between two tiles' variables whose names differ only in a trailing index.
 * The arguments {@code first} and {@code second} are indices of {@code names}.
 */
final class ComponentPairing {
  static final int MAX_SCORE = 64;

  /** The score of a pair that has different values. */
  static final byte EXCLUDED = -1;

  private static final int UNPAIRED = -1;

  private final List<String> names;

  /** Indexed by {@code second}, then {@code first}. A row is allocated at its first update. */
  private final byte[][] scores;

  private final int[] firstBySecond;
  private final int[] secondByFirst;

  ComponentPairing(List<String> names) {
    this.names = names;
    scores = new byte[names.size()][0];
    firstBySecond = new int[names.size()];
    secondByFirst = new int[names.size()];
    Arrays.fill(firstBySecond, UNPAIRED);
    Arrays.fill(secondByFirst, UNPAIRED);
  }

  List<String> getNames() {
    return names;
  }

  /** An excluded pair stays excluded. Returns whether {@code second} still has a candidate. */
  boolean updateScores(int second, byte[] newScores) {
    for (int first = 0; first < scores[second].length; first++) {
      if (scores[second][first] == EXCLUDED) {
        newScores[first] = EXCLUDED;
      }
    }
    scores[second] = newScores;
    return IntStream.range(0, names.size()).anyMatch(first -> newScores[first] != EXCLUDED);
  }

  /** Returns false if {@code pair} belongs to another group. */
  boolean excludePair(VariablePair pair) {
    int first = names.indexOf(pair.firstName());
    if (first >= 0) {
      scores[names.indexOf(pair.secondName())][first] = EXCLUDED;
    }
    return first >= 0;
  }

  boolean allowsPairsByName() {
    return IntStream.range(0, names.size()).allMatch(index -> scores[index][index] != EXCLUDED);
  }

  /** Requires that {@link #assignPairs} returned true. */
  List<VariablePair> listPairs() {
    return IntStream.range(0, names.size())
        .mapToObj(second -> new VariablePair(names.get(firstBySecond[second]), names.get(second)))
        .toList();
  }

  /** Replaces the excluded pairs. Returns false if no complete matching exists. */
  boolean assignPairs() {
    for (int second = 0; second < names.size(); second++) {
      int first = firstBySecond[second];
      if (first != UNPAIRED && scores[second][first] == EXCLUDED) {
        firstBySecond[second] = UNPAIRED;
        secondByFirst[first] = UNPAIRED;
      }
    }
    assignGreedily();
    for (int second = 0; second < names.size(); second++) {
      if (firstBySecond[second] == UNPAIRED && !augmentMatching(second)) {
        return false;
      }
    }
    return true;
  }

  /** Assigns by descending score, and at each score the pairs with one name first. */
  private void assignGreedily() {
    int count = names.size();
    BitSet unpaired = new BitSet();
    IntStream.range(0, count).filter(it -> firstBySecond[it] == UNPAIRED).forEach(unpaired::set);
    for (int score = MAX_SCORE; score >= 0; score--) {
      for (int offset = 0; offset < count; offset++) {
        for (int second = unpaired.nextSetBit(0);
            second >= 0;
            second = unpaired.nextSetBit(second + 1)) {
          int first = (second + offset) % count;
          if (secondByFirst[first] == UNPAIRED && scores[second][first] == score) {
            secondByFirst[first] = second;
            firstBySecond[second] = first;
            unpaired.clear(second);
          }
        }
      }
    }
  }

  /** Pairs {@code unpairedSecond} along a shortest augmenting path, if there is one. */
  private boolean augmentMatching(int unpairedSecond) {
    int[] predecessors = new int[names.size()];
    Arrays.fill(predecessors, UNPAIRED);
    Queue<Integer> queue = new ArrayDeque<>(List.of(unpairedSecond));
    while (!queue.isEmpty()) {
      int second = queue.remove();
      for (int first = 0; first < names.size(); first++) {
        if (predecessors[first] == UNPAIRED && scores[second][first] != EXCLUDED) {
          predecessors[first] = second;
          if (secondByFirst[first] == UNPAIRED) {
            flipPath(first, predecessors);
            return true;
          }
          queue.add(secondByFirst[first]);
        }
      }
    }
    return false;
  }

  private void flipPath(int unpairedFirst, int[] predecessors) {
    int first = unpairedFirst;
    while (first != UNPAIRED) {
      int second = predecessors[first];
      int previousFirst = firstBySecond[second];
      firstBySecond[second] = first;
      secondByFirst[first] = second;
      first = previousFirst;
    }
  }
}
