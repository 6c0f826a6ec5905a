package io.kelvin.coordinator.leader;

import com.google.protobuf.BoolValue;
import io.kelvin.catalog.Catalog;
import io.kelvin.consensus.RaftMember;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.protocol.proto.CatalogPosition;
import io.kelvin.transport.Method;
import java.util.concurrent.CompletableFuture;

/**
 * Makes a halted leader resign if another coordinator's catalog has the position that its own
 * lacks. The two have one log, so its own has diverged. See journal/catalog-determinism.md.
 */
final class HaltMonitor {
  private static final long INTERVAL_MILLIS = 1_000;
  private static final Method<CatalogPosition, BoolValue> HAS_POSITION =
      new Method<>(149, "has_catalog_position", CatalogPosition.parser(), BoolValue.parser());

  private HaltMonitor() {}

  static void registerMethod(LeaderTerm.Environment environment) {
    Catalog catalog = environment.catalog();
    environment
        .transport()
        .register(
            HAS_POSITION,
            environment.loop(),
            position ->
                CompletableFuture.completedFuture(
                    BoolValue.of(
                        position.getGenerationId() == catalog.getGenerationId()
                            && !catalog.lacksPosition(position))));
  }

  static void startMonitor(LeaderTerm.Environment environment, LeaderServices leader) {
    leader
        .rollbackCheck()
        .awaitMissingPosition()
        .thenAccept(position -> pollMembers(environment, leader.term(), position));
  }

  private static void pollMembers(
      LeaderTerm.Environment environment, LeaderTerm term, CatalogPosition position) {
    if (term.hasEnded()) {
      return;
    }
    for (RaftMember member : environment.log().getMembers()) {
      environment
          .transport()
          .call(member.address(), HAS_POSITION, position, INTERVAL_MILLIS)
          .thenAcceptAsync(
              hasPosition -> {
                if (hasPosition.getValue() && !term.hasEnded()) {
                  environment
                      .log()
                      .resignLeadership(
                          "the catalog of " + member.id() + " has the changes that its own lacks");
                }
              },
              environment.loop());
    }
    environment.loop().schedule(INTERVAL_MILLIS, () -> pollMembers(environment, term, position));
  }
}
