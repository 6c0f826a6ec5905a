/** Merges, encodes and stores slices. */
package io.kelvin.executor.finish;
