package io.kelvin.compute;

/** A variable of the first tile, and the one of the second tile with which it is compared. */
record VariablePair(String firstName, String secondName) {}
