/** Definitions of coordinate systems, which ingest and projected grids share. */
package io.kelvin.core.crs;
