/** Deterministic synthetic tiles, for demonstrations and benchmarks. */
package io.kelvin.synthetic;
