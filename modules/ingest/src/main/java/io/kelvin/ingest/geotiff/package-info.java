/** A reader of GeoTIFF and BigTIFF rasters. */
package io.kelvin.ingest.geotiff;
