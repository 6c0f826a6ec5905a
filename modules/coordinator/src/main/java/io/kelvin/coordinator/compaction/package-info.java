/** Chooses and supervises the compaction of tiles into segments; see docs/compaction.md. */
package io.kelvin.coordinator.compaction;
