package io.kelvin.catalog;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.CommitTile;
import io.kelvin.protocol.proto.SetFingerprints;
import io.kelvin.protocol.proto.TileRecord;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class TileSourcesTest {
  private final TestCatalog catalog = TestCatalog.createWithSegments();

  private TileRecord commitTile(String tileId, String source) {
    CommitTile.Builder commit = catalog.createCommit(tileId, "01");
    commit.getMetadataBuilder().setSource(source);
    return catalog.commitTile(commit);
  }

  private void setFingerprint(TileRecord tile, long fingerprint) {
    SetFingerprints.Builder command = SetFingerprints.newBuilder().setDataset(tile.getDataset());
    command.addTilesBuilder().setVersion(tile.getVersion()).setFingerprint(fingerprint);
    catalog.apply(Command.newBuilder().setSetFingerprints(command));
  }

  private TileRecord getLiveTile(TileRecord tile) {
    return catalog.state.findLiveTile(tile.getDataset(), tile.getTileId()).orElseThrow();
  }

  @Test
  void sourceAndFingerprintSurviveARepackAndASnapshot() throws IOException {
    for (String tileId : new String[] {"x", "y", "z"}) {
      commitTile(tileId, "");
      catalog.deleteTile(tileId, tileId);
    }
    TileRecord named = commitTile("é.nc", "s3://bucket/é.nc");
    TileRecord renamed = commitTile("b", "/data/b.nc.gz");
    setFingerprint(named, -7);
    catalog.expire(0);
    catalog.reloadState();
    assertEquals("s3://bucket/é.nc", getLiveTile(named).getSource());
    assertEquals(-7, getLiveTile(named).getFingerprint());
    assertEquals("/data/b.nc.gz", getLiveTile(renamed).getSource());
    assertEquals(0, getLiveTile(renamed).getFingerprint());
  }

  @Test
  void delayedFingerprintDoesNotReachTheReplacement() {
    TileRecord first = commitTile("a", "/data/a");
    catalog.replaceTile("a", "02");
    setFingerprint(first, 5);
    assertEquals(0, getLiveTile(first).getFingerprint());
  }
}
