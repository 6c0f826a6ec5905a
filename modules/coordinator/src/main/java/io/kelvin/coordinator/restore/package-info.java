/** Rebuilds a lost catalog from its backups on the storage nodes. */
package io.kelvin.coordinator.restore;
