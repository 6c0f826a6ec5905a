/** The corners of readings, from a file's cell boundaries or from neighbouring readings. */
package io.kelvin.ingest.footprint;
