package io.kelvin.coordinator.backup;

import io.kelvin.catalog.Catalog;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.protocol.proto.CatalogPosition;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Takes no backups, for a coordinator among simulated storage nodes that have no files. */
public record AbsentBackups(Catalog catalog) implements CatalogBackups {
  @Override
  public CompletableFuture<CatalogPosition> awaitBackup() {
    return CompletableFuture.completedFuture(catalog.getPosition());
  }

  @Override
  public void checkRecorded(long commandCount, Set<Node> witnesses) {}

  @Override
  public CompletableFuture<Boolean> verifyBackup(long commandCount) {
    return CompletableFuture.completedFuture(true);
  }

  @Override
  public CatalogPosition getAcknowledgedPosition() {
    return catalog.getPosition();
  }

  @Override
  public boolean dependsOn(Node node) {
    return false;
  }

  @Override
  public Status getStatus() {
    return new Status(Double.POSITIVE_INFINITY, 0, List.of());
  }

  @Override
  public void stop() {}
}
