/** Zarr encoding of results, and slice packs. */
package io.kelvin.result;
