/** Exact, mergeable accumulators. */
package io.kelvin.aggregate;
