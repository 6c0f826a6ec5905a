package io.kelvin.compute;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import io.kelvin.compute.ReadingSample.Reading;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadingSampleTest {
  private static final double TOLERANCE_DEGREES = TileOutline.TOLERANCE_DEGREES;

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void partnersEqualThoseOfAnExhaustiveSearch() {
    int equalTrialCount = 0;
    for (int trial = 0; trial < 600; trial++) {
      double lon = List.of(0.0, 10.0, 180.0, -180.0, 360.0).get(trial % 5);
      double spreadDegrees = TOLERANCE_DEGREES * (1 << random.nextInt(6));
      List<Reading> readings = createCluster(random.nextInt(1, 300), lon, spreadDegrees, 2);
      List<Reading> probes = createCluster(random.nextInt(1, 300), -lon, spreadDegrees, 2);
      List<Reading> matched =
          readings.stream()
              .filter(reading -> findPartners(reading, probes).findAny().isPresent())
              .toList();
      long equalCount =
          matched.stream()
              .filter(
                  reading ->
                      findPartners(reading, probes)
                          .anyMatch(probe -> probe.valueHash() == reading.valueHash()))
              .count();
      ReadingSample sample = probeSample(readings, probes);
      assertEquals(matched.size(), sample.estimatePartnerCount(), "trial " + trial);
      assertEquals(equalCount, sample.streamEqualReadings().count(), "trial " + trial);
      equalTrialCount += equalCount > 1 && equalCount == matched.size() ? 1 : 0;
    }
    assertEquals(300, equalTrialCount, 280, "both outcomes must occur");
  }

  /**
   * A scan of the sample for each probe makes 800 million comparisons, which takes over a minute.
   */
  @ParameterizedTest
  @CsvSource({"0, 1", "0.0001, 0"})
  void denseReadingsAreNotComparedPairwise(double lonOffsetDegrees, float expectedShare) {
    List<Reading> readings = createCluster(200_000, 10.0002, 0.00002, 1);
    List<Reading> probes = createCluster(200_000, 10.0002 + lonOffsetDegrees, 0.00002, 1);
    ReadingSample sample =
        assertTimeoutPreemptively(Duration.ofSeconds(20), () -> probeSample(readings, probes));
    assertEquals(expectedShare, sample.getPartnerShare());
  }

  private List<Reading> createCluster(int count, double lon, double spreadDegrees, int timeCount) {
    return Stream.generate(
            () ->
                new Reading(
                    45 + spreadDegrees * (random.nextInt(65) / 64.0 - 0.5),
                    lon + spreadDegrees * (random.nextInt(65) / 64.0 - 0.5),
                    random.nextInt(timeCount),
                    random.nextInt(2)))
        .limit(count)
        .toList();
  }

  private static Stream<Reading> findPartners(Reading reading, List<Reading> probes) {
    return probes.stream()
        .filter(probe -> probe.timeMillis() == reading.timeMillis())
        .filter(probe -> reading.hasPosition(probe.lat(), probe.lon(), TOLERANCE_DEGREES));
  }

  private static ReadingSample probeSample(List<Reading> readings, List<Reading> probes) {
    ReadingSample sample = new ReadingSample(TOLERANCE_DEGREES);
    for (Reading reading : readings) {
      sample.addReading(reading.lat(), reading.lon(), reading.timeMillis(), reading.valueHash());
    }
    sample.seal();
    for (Reading probe : probes) {
      sample.probeReading(probe.lat(), probe.lon(), probe.timeMillis(), probe.valueHash());
    }
    return sample;
  }
}
