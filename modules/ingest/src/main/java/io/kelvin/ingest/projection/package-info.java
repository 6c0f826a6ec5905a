/** Converts projected positions to latitudes and longitudes. */
package io.kelvin.ingest.projection;
