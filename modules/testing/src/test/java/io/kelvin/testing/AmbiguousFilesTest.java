package io.kelvin.testing;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.KelvinException;
import io.kelvin.core.Sources;
import io.kelvin.ingest.IngestOptions;
import io.kelvin.ingest.TileReader;
import io.kelvin.ingest.TileSource;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Files whose content has a second interpretation. */
class AmbiguousFilesTest {
  private static final Path FIXTURES = Path.of("../ingest/src/test/resources/fixtures");

  @ParameterizedTest
  @CsvSource({"interpolated_mosaic.tif, --copied-scaling", "rioxarray_step.tif, --time"})
  void refusesFileWithoutFlag(String fileName, String expectedFlag) {
    KelvinException failure =
        assertThrows(
            KelvinException.class,
            () -> TileReader.read(FIXTURES.resolve(fileName), IngestOptions.DEFAULTS));
    assertTrue(failure.getMessage().contains(expectedFlag), failure::toString);
  }

  @ParameterizedTest
  @CsvSource({
    "wavelength_0.833.tif, wavelength_0.865.tif, band_1",
    "heights_ascending.nc, heights_descending.nc, t_0"
  })
  void distinguishesSources(String firstFileName, String secondFileName, String variable) {
    assertTrue(
        Sources.haveOtherLabels(
            readSource(firstFileName, variable), readSource(secondFileName, variable)),
        "%s and %s share %s".formatted(firstFileName, secondFileName, variable));
  }

  private static String readSource(String fileName, String variable) {
    try (TileSource source = TileReader.open(FIXTURES.resolve(fileName), IngestOptions.DEFAULTS)) {
      var data = source.read();
      assertTrue(data.variables().stream().anyMatch(column -> column.name().equals(variable)));
      return source.readMetadata(data).sources().getOrDefault(variable, variable);
    }
  }
}
