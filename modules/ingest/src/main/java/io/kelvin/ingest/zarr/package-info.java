/** A reader of Zarr stores of versions 2 and 3, local or remote. */
package io.kelvin.ingest.zarr;
