/** Readers of NetCDF, HDF4, HDF5, GeoTIFF, JPEG 2000 and Zarr. */
package io.kelvin.ingest;
