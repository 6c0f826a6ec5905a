package io.kelvin.testing;

import static com.tngtech.archunit.base.DescribedPredicate.alwaysTrue;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.syntax.ArchRuleDefinition;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.BlobMethods;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Checks that modules depend on each other one way, and that state machines can be simulated. */
class ArchitectureTest {
  /** A module may use those of earlier layers only. */
  private static final List<List<String>> LAYERS =
      List.of(
          List.of("core"),
          List.of("format", "aggregate", "result", "transport", "sources"),
          List.of("scan", "protocol", "consensus", "ingest", "synthetic", "export", "client"),
          List.of("planner", "cluster", "catalog", "fakes"),
          List.of("storage", "driver", "executor", "coordinator"),
          List.of("compute"),
          List.of("server"),
          List.of("cli"),
          List.of("testing"));

  private static final String[] STATE_MACHINES =
      getPackages(
          "planner",
          "driver",
          "executor",
          "catalog",
          "coordinator.admission",
          "coordinator.leader",
          "coordinator.membership",
          "coordinator.placement",
          "coordinator.query",
          "coordinator.replication",
          "coordinator.term");

  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("io.kelvin");

  @Test
  void everyModuleIsInOneLayer() {
    assertEquals(
        LAYERS.stream().flatMap(List::stream).sorted().toList(),
        CLASSES.stream()
            .map(type -> type.getPackageName().split("\\.", -1)[2])
            .distinct()
            .sorted()
            .toList());
  }

  @Test
  void modulesUseEarlierLayersOnly() {
    for (int layer = 0; layer < LAYERS.size() - 1; layer++) {
      for (String module : LAYERS.get(layer)) {
        String[] forbidden =
            LAYERS.subList(layer, LAYERS.size()).stream()
                .flatMap(List::stream)
                .filter(other -> !other.equals(module))
                .toArray(String[]::new);
        noClasses()
            .that()
            .resideInAnyPackage(getPackages(module))
            .should()
            .dependOnClassesThat()
            .resideInAnyPackage(getPackages(forbidden))
            .check(CLASSES);
      }
    }
  }

  /**
   * The error types are exempt: the packages below {@code core} throw them too. So is {@code
   * ingest}, whose packages use the options in its top-level package.
   */
  @Test
  void packagesHaveNoCycles() {
    slices()
        .matching("io.kelvin.(**)")
        .should()
        .beFreeOfCycles()
        .ignoreDependency(alwaysTrue(), belongToAnyOf(KelvinException.class, ErrorCode.class))
        .ignoreDependency(resideInAPackage("io.kelvin.ingest.."), alwaysTrue())
        .check(CLASSES);
  }

  @Test
  void onlyTheDeletionGuardDeletesTiles() {
    ArchRuleDefinition.methods()
        .that()
        .haveName("deleteTiles")
        .and()
        .areDeclaredIn("io.kelvin.coordinator.replication.BlobClient")
        .should()
        .onlyBeCalled()
        .byClassesThat()
        .haveSimpleName("DeletionGuard")
        .check(CLASSES);
    noClasses()
        .that()
        .resideInAPackage("io.kelvin.coordinator..")
        .and()
        .doNotHaveSimpleName("BlobClient")
        .should()
        .accessField(BlobMethods.class, "DELETE_BLOBS")
        .check(CLASSES);
  }

  @Test
  void nodesParseNoOutsideFormats() {
    noClasses()
        .that()
        .resideInAnyPackage(
            getPackages("storage", "driver", "executor", "coordinator", "compute", "server"))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(getPackages("ingest", "client", "fakes"))
        .check(CLASSES);
  }

  @Test
  void stateMachinesHaveNoClockThreadRandomnessOrSocketOfTheirOwn() {
    noClasses()
        .that()
        .resideInAnyPackage(STATE_MACHINES)
        .should()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(Instant.class, "now")
        .orShould()
        .callMethod(Math.class, "random")
        .orShould()
        .callMethod(Thread.class, "sleep", long.class)
        .orShould()
        .callMethod(Thread.class, "start")
        .orShould()
        .callMethod(CompletableFuture.class, "orTimeout", long.class, TimeUnit.class)
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(Executors.class, ThreadLocalRandom.class)
        .orShould()
        .dependOnClassesThat()
        .resideInAnyPackage("io.netty..", "org.apache.ratis..")
        .check(CLASSES);
  }

  private static String[] getPackages(String... modules) {
    return Arrays.stream(modules)
        .map(module -> "io.kelvin." + module + "..")
        .toArray(String[]::new);
  }

  @Test
  void coordinatorsTakeEveryHeapCeilingFromTheirMemoryPlan() {
    noClasses()
        .that()
        .resideInAnyPackage(
            "io.kelvin.coordinator..", "io.kelvin.catalog..", "io.kelvin.consensus..")
        .should()
        .callMethod(Runtime.class, "maxMemory")
        .check(CLASSES);
  }
}
