package io.kelvin.coordinator.membership;

/**
 * A node's health at one moment. Detectors and operators only set its parts, and {@link Permission}
 * says what follows from them.
 *
 * @param isDraining whether an operator is emptying the node
 * @param isInMaintenance whether an operator has announced its absence
 * @param hasDiskFault whether its disk fails writes or listings, although its tiles can be read
 * @param hasCertificateFault whether it reports that peers reject its TLS certificate
 * @param hasUnverifiedReplicas whether only the headers of some of its replicas have been read
 */
public record NodeStatus(
    Node.State liveness,
    boolean isDraining,
    boolean isInMaintenance,
    boolean hasDiskFault,
    boolean hasCertificateFault,
    boolean hasUnverifiedReplicas) {

  /** Returns the name in the cluster's status. Maintenance has a field of its own there. */
  public String getStateName() {
    return switch (liveness) {
      case LIVE ->
          hasCertificateFault
              ? "certificate_fault"
              : hasDiskFault ? "disk_fault" : isDraining ? "draining" : "live";
      case PRESUMED_LIVE, STARTING -> "starting";
      case DEAD -> "dead";
    };
  }
}
