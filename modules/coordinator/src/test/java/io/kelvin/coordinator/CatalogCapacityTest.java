package io.kelvin.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.coordinator.term.CatalogCapacity;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.TileAcknowledgement;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CatalogCapacityTest {
  private static final String ID_PREFIX = "x".repeat(1_000);

  private final TestCluster cluster = new TestCluster(2, 1);

  @Test
  void fullCatalogRefusesNewTilesAndServesTheRest() {
    KelvinException error =
        assertThrows(
            KelvinException.class, () -> IntStream.range(0, 10_000).forEach(this::uploadTile));
    assertEquals(ErrorCode.REFUSED, error.getCode());
    assertTrue(error.getMessage().contains("--coordinator-memory"), error.getMessage());
    long usedBytes = CatalogCapacity.measure(cluster.getLeader().term()).usedBytes();
    long excessBytes = usedBytes - TestCluster.MEMORY.getCatalogBytes();
    assertTrue(excessBytes >= 0 && excessBytes < 2_000, "the excess is " + excessBytes);

    assertEquals(1, uploadTile(0).getVersion());
    long queryId = TestQuery.submit(cluster, "ada").id;
    assertTrue(cluster.catalog.findQuery(queryId).isPresent());
  }

  private TileAcknowledgement uploadTile(int index) {
    return cluster.await(cluster.uploadTile(cluster.createUpload(ID_PREFIX + index, "00")));
  }
}
