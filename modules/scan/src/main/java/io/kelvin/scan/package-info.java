/** Chunks to batches of mapped readings: decoding, cell mapping and expression evaluation. */
package io.kelvin.scan;
