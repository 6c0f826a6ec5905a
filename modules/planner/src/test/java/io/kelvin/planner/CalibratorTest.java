package io.kelvin.planner;

import static io.kelvin.planner.Fixtures.MIB;
import static io.kelvin.planner.Fixtures.SPEED;
import static io.kelvin.planner.Fixtures.createCluster;
import static io.kelvin.planner.Fixtures.createGlobalSpec;
import static io.kelvin.planner.Fixtures.createSections;
import static io.kelvin.planner.Fixtures.drawUniformBoxes;
import static io.kelvin.planner.Fixtures.planQuery;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.protocol.proto.ClusterState;
import io.kelvin.protocol.proto.QueryObservation;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CalibratorTest {
  private static final ClusterProfile CLUSTER = createDiskCluster(20e-6);

  private final SplittableRandom random = new SplittableRandom(5);
  private final Calibrator calibrator = new Calibrator();

  @Test
  void learnsRatesThatDifferFromTheInitialOnesDespiteOutliers() {
    double[] trueRates = CLUSTER.initialRates.clone();
    trueRates[CostTerm.BUSIEST_STORAGE_BYTE.getIndex()] *= 10;
    trueRates[CostTerm.RESULT_BYTE.getIndex()] *= 4;
    trueRates[CostTerm.QUERY.getIndex()] /= 2;
    for (int index = 0; index < 60; index++) {
      QueryObservation observation = drawObservation();
      double slowdown = index < 3 || index % 9 == 0 ? 20 : random.nextDouble(0.9, 1.1);
      double seconds = slowdown * predictSeconds(observation, trueRates);
      calibrator.addObservation(observation.toBuilder().setSeconds(seconds).build(), 0);
      calibrator.fitRates();
    }

    ClusterState state = ClusterState.newBuilder().addAllFittedRates(calibrator.getRates()).build();
    double[] fittedRates = createCluster(16, 256 * MIB, SPEED, state).rates;
    for (int index = 0; index < 20; index++) {
      QueryObservation unseen = drawObservation();
      assertEquals(1, predictSeconds(unseen, fittedRates) / predictSeconds(unseen, trueRates), 0.2);
    }
  }

  @Test
  void doesNotOscillateOnARepeatedQueryThatContradictsEarlierOnes() {
    for (int index = 0; index < 20; index++) {
      QueryObservation observation = drawObservation();
      double seconds = random.nextDouble(1, 6) * predictSeconds(observation, CLUSTER.initialRates);
      double previousError = Double.POSITIVE_INFINITY;
      for (int repeat = 0; repeat < 24; repeat++) {
        calibrator.addObservation(observation.toBuilder().setSeconds(seconds).build(), 0);
        calibrator.fitRates();
        double ratio =
            predictSeconds(observation, Calibrator.toArray(calibrator.getRates())) / seconds;
        double error = Math.abs(Math.log(ratio));
        assertTrue(
            error < previousError + 0.05,
            "query " + index + ": error " + error + " after " + previousError);
        previousError = error;
      }
    }
  }

  @Test
  void attributesTheSlownessOfABurstToItsLoad() {
    SectionTable sections = createSections(4096, drawUniformBoxes());
    Planner planner = planQuery(createGlobalSpec(0.5, ""), sections, CLUSTER);
    double idleSeconds = planner.getPlan().prediction().seconds();
    for (int index = 0; index < 12; index++) {
      calibrator.addObservation(planner.createObservation(7 * idleSeconds, 10, List.of()), 0);
      calibrator.fitRates();
    }

    double[] rates = Calibrator.toArray(calibrator.getRates());
    assertEquals(
        1, predictSeconds(planner.createObservation(1, 0, List.of()), rates) / idleSeconds, 0.2);
  }

  @Test
  void learnsNothingFromAPlanThatKnewNoDisk() {
    assertEquals(
        QueryObservation.getDefaultInstance(),
        planTiles(64, createDiskCluster(0)).createObservation(3, 12, List.of()));
  }

  @Test
  void doesNotScaleALargeQueryByTheWaitOfSmallOnesInDiskQueues() {
    ClusterProfile cluster = createDiskCluster(0.008);
    double queueSeconds = 3;
    Planner small = planTiles(16, cluster);
    for (int index = 0; index < 12; index++) {
      double seconds = small.getPlan().prediction().seconds() + queueSeconds;
      calibrator.addObservation(small.createObservation(seconds, 12, List.of()), 0);
      calibrator.fitRates();
    }

    double[] rates = Calibrator.toArray(calibrator.getRates());
    Planner large = planTiles(4096, cluster);
    double idleSeconds = large.getPlan().prediction().seconds();
    assertEquals(
        1, predictSeconds(large.createObservation(1, 0, List.of()), rates) / idleSeconds, 0.2);
    assertEquals(
        queueSeconds, predictSeconds(small.createObservation(1, 12, List.of()), rates), 0.5);
  }

  @Test
  void learnsWithTheDisksSpeedAtTheEndOfARun() {
    Planner early = planTiles(16, createDiskCluster(0.0001));
    ClusterProfile cluster = createDiskCluster(0.008);
    for (int index = 0; index < 12; index++) {
      calibrator.addObservation(early.createObservation(3, 12, cluster.computeNodes), 0);
      calibrator.fitRates();
    }
    QueryObservation later = planTiles(16, cluster).createObservation(1, 12, List.of());
    assertEquals(3, predictSeconds(later, Calibrator.toArray(calibrator.getRates())), 0.5);
  }

  private static Planner planTiles(int sectionCount, ClusterProfile cluster) {
    return planQuery(
        createGlobalSpec(2, ""), createSections(sectionCount, drawUniformBoxes()), cluster);
  }

  private static ClusterProfile createDiskCluster(double secondsPerDiskRead) {
    return createCluster(
        16,
        256 * MIB,
        SPEED.toBuilder().setSecondsPerDiskRead(secondsPerDiskRead).build(),
        ClusterState.getDefaultInstance());
  }

  @Test
  void ignoresIncompleteAndInvalidObservations() {
    calibrator.addObservation(QueryObservation.getDefaultInstance(), 0);
    calibrator.addObservation(drawObservation().toBuilder().setScanCoreCount(0).build(), 0);
    calibrator.addObservation(drawObservation().toBuilder().setSeconds(Double.NaN).build(), 0);
    calibrator.addObservation(
        drawObservation().toBuilder().setSeconds(Double.POSITIVE_INFINITY).build(), 0);
    calibrator.addObservation(drawObservation().toBuilder().setAmounts(1, -1).build(), 0);
    calibrator.addObservation(drawObservation().toBuilder().setInitialRates(1, 0).build(), 0);
    calibrator.addObservation(drawObservation(), Double.NaN);
    calibrator.fitRates();
    assertEquals(List.of(), calibrator.getRates());
  }

  private QueryObservation drawObservation() {
    double resolution = List.of(2.0, 0.5, 0.1, 0.04).get(random.nextInt(4));
    SectionTable sections = createSections(1 << random.nextInt(4, 14), drawUniformBoxes());
    return planQuery(createGlobalSpec(resolution, ""), sections, CLUSTER)
        .createObservation(1, 0, List.of());
  }

  private static double predictSeconds(QueryObservation observation, double[] rates) {
    return new Workload(
            Calibrator.toArray(observation.getAmountsList()),
            observation.getScanCoreCount(),
            observation.getFinishCoreCount())
        .predictSeconds(rates);
  }
}
