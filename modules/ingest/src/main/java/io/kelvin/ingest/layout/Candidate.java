package io.kelvin.ingest.layout;

/**
 * One interpretation of an ambiguous file.
 *
 * @param layout what selects it, beyond the options that the user gave
 * @param effect the readings that it gives, in a line of text
 */
public record Candidate(Layout layout, String effect) {}
