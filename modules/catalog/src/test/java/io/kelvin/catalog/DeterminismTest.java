package io.kelvin.catalog;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.KelvinException;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.Command.KindCase;
import io.kelvin.protocol.proto.CommandResult;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A member that loads a snapshot before every command must equal one that only replays them. */
class DeterminismTest {
  private static final int SEED_COUNT = Integer.getInteger("kelvin.seed_count", 8);
  private static final int STEP_COUNT = 1_500;

  private final Set<KindCase> acceptedKinds = EnumSet.noneOf(KindCase.class);
  private int boundedPurgeCount;

  @Test
  void reloadBeforeEveryCommandChangesNoResultAndNoState() throws IOException {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      compareMembers(seed);
    }
    assertEquals(
        EnumSet.of(KindCase.KIND_NOT_SET), EnumSet.complementOf(EnumSet.copyOf(acceptedKinds)));
    assertTrue(boundedPurgeCount > 0);
  }

  private void compareMembers(int seed) throws IOException {
    TestCatalog replayed =
        TestCatalog.createAtLevel(
            seed % 2 == 0 ? FeatureLevels.TILE_SOURCES : FeatureLevels.LATEST, 3);
    TestCatalog reloaded = new TestCatalog(0);
    reloaded.state.readSnapshot(replayed.state.captureSnapshot().openStream()).run();
    RandomCommands commands = new RandomCommands(replayed, seed);
    for (int step = 0; step < STEP_COUNT; step++) {
      if (step == STEP_COUNT / 2 + seed) {
        replayed.restoreState();
        reloaded.restoreState();
      }
      Command command = commands.drawCommand();
      String context = "seed %d, step %d, %s".formatted(seed, step, command.getKindCase());
      assertEquals(applyCommand(replayed, command), applyCommand(reloaded, command), context);
      reloaded.reloadState();
      assertEquals(describeDerivedState(replayed), describeDerivedState(reloaded), context);
      assertArrayEquals(
          TestCatalog.serializeSnapshot(replayed.state.captureSnapshot()),
          TestCatalog.serializeSnapshot(reloaded.state.captureSnapshot()),
          context);
    }
  }

  /** Returns the result, or the message of the rejection. */
  private Object applyCommand(TestCatalog catalog, Command command) {
    try {
      CommandResult result = catalog.state.apply(command);
      acceptedKinds.add(command.getKindCase());
      boundedPurgeCount += result.getHasMore() && result.getPurgedTilesCount() > 0 ? 1 : 0;
      return result;
    } catch (KelvinException rejection) {
      return rejection.getMessage();
    }
  }

  /** Returns what a reload computes again, and the leader's decisions depend on. */
  private static List<Object> describeDerivedState(TestCatalog catalog) {
    CatalogState state = catalog.state;
    List<Object> values = new ArrayList<>();
    values.add(state.getDatasets());
    values.add(state.getActiveQueries());
    values.add(state.getOpenQueryBytesByUser());
    values.add(state.getRecordedSliceCount());
    values.add(state.countLostEndedTiles());
    values.add(state.findUnclassifiedDatasets());
    IntStream.rangeClosed(1, 3).mapToObj(state::getReplicaBytes).forEach(values::add);
    for (String dataset : RandomCommands.DATASETS) {
      values.add(state.getFileLayout(dataset));
      values.add(state.listUnreleasedSwaps(dataset));
      IntStream.range(0, 40)
          .mapToObj(index -> state.findLiveTile(dataset, "tile-" + index))
          .forEach(values::add);
    }
    return values;
  }
}
