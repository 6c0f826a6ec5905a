/** Verified indexes and column chunks of tiles. */
package io.kelvin.executor.read;
