/** NetCDF, GeoTIFF and PNG from a Zarr result. */
package io.kelvin.export;
