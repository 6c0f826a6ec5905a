package io.kelvin.core;

import java.util.Map;

/**
 * Conservative bounds on every reading that a snapshot of a dataset can contain.
 *
 * @param readingCount an upper bound on the number of readings
 * @param variables by name, including {@code lat} and {@code lon}
 */
public record DatasetStats(long readingCount, Map<String, VariableStats> variables) {}
