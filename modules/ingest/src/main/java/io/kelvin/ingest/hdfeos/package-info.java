/** Gives the datasets of an HDF4 file the positions and scaling that HDF-EOS2 and MODIS define. */
package io.kelvin.ingest.hdfeos;
