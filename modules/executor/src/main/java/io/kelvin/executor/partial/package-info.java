/** A node's accumulators, their coverage and their memory. */
package io.kelvin.executor.partial;
