/** A reader of the part of HDF5 that holds numeric arrays, including NetCDF-4. */
package io.kelvin.ingest.hdf5;
