/** A reader of the classic NetCDF formats CDF-1, CDF-2 and CDF-5. */
package io.kelvin.ingest.netcdf3;
