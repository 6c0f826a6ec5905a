/** Readers of NetCDF, HDF5 and GeoTIFF files. */
package io.kelvin.ingest;
