/** Placement, inventory, repair, rebalancing and collection of blobs. */
package io.kelvin.coordinator.replication;
