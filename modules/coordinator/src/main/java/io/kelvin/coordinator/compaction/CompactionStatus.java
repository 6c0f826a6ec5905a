package io.kelvin.coordinator.compaction;

import io.kelvin.core.KelvinException;
import org.jspecify.annotations.Nullable;

/**
 * The state of a requested compaction.
 *
 * @param remainingBytes the length of the dataset's files that have yet to be copied into segments
 * @param waitingReason why nothing runs now
 * @param error why a finished compaction has left files out
 */
public record CompactionStatus(
    boolean isFinished,
    long remainingBytes,
    long uncompactedTileCount,
    long segmentCount,
    @Nullable String waitingReason,
    @Nullable KelvinException error) {}
