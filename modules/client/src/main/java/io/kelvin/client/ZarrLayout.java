package io.kelvin.client;

/** The form in which a result is downloaded. */
public enum ZarrLayout {
  /** A file per chunk, which is not synced, because it is only the input of an export. */
  TEMPORARY,

  /** A file per chunk, which every reader of Zarr v3 opens. */
  CHUNKS,

  /**
   * Up to 256 MiB of cells per file, which saves the time to create and sync a file per chunk. It
   * is not the default, because GDAL reads shards only from 3.13. Use it for results of many
   * gigabytes; see journal/result-shards.md.
   */
  SHARDS
}
