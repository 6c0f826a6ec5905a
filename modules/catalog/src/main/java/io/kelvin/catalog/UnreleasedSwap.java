package io.kelvin.catalog;

import java.util.List;

/**
 * A swap whose inputs are still stored.
 *
 * @param hasAllInputs whether {@code inputBlobIds} have every retained reading of the outputs,
 *     which a partial release or an adoption ends
 * @param outputBlobIds its segments, including those that a later swap has retired
 */
public record UnreleasedSwap(
    long version, boolean hasAllInputs, List<Long> inputBlobIds, List<Long> outputBlobIds) {}
