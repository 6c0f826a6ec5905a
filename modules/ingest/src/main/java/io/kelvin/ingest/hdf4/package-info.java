/** A reader of HDF4's scientific datasets, vdatas and vgroups. */
package io.kelvin.ingest.hdf4;
