/** Where the replicas of a blob belong, and how a set of replicas differs from that. No I/O. */
package io.kelvin.coordinator.placement;
