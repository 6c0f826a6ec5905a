/** Plans and builds the segments of a compaction for the leader; see docs/compaction.md. */
package io.kelvin.compute.compaction;
