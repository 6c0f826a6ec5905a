package io.kelvin.compute;

import static io.kelvin.compute.ComponentPairing.EXCLUDED;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;

class ComponentPairingTest {
  private final ComponentPairing pairing = new ComponentPairing(List.of("a", "b", "c"));

  @Test
  void findsTheMatchingThatGreedyAssignmentMisses() {
    pairing.updateScores(0, new byte[] {9, 1, EXCLUDED});
    pairing.updateScores(1, new byte[] {EXCLUDED, 9, 1});
    pairing.updateScores(2, new byte[] {1, EXCLUDED, EXCLUDED});
    assertTrue(pairing.assignPairs());
    assertEquals(
        List.of(new VariablePair("b", "a"), new VariablePair("c", "b"), new VariablePair("a", "c")),
        pairing.listPairs());
  }

  @Test
  void keepsPairsExcludedAfterNewScores() {
    pairing.updateScores(0, new byte[] {9, 9, EXCLUDED});
    pairing.updateScores(1, new byte[] {EXCLUDED, 9, EXCLUDED});
    pairing.updateScores(2, new byte[] {9, 9, 9});
    assertTrue(pairing.assignPairs());
    pairing.excludePair(new VariablePair("a", "a"));
    assertTrue(pairing.updateScores(0, new byte[] {9, 9, 9}));
    assertFalse(pairing.allowsPairsByName());
    assertFalse(pairing.assignPairs());
  }
}
