package io.kelvin.ingest;

/**
 * How messages refer to a file, which may be a temporary copy.
 *
 * @param name the start of each failure's message
 * @param operand what ingests the file, in the command that a refusal prints
 */
public record FileLabel(String name, String operand) {}
