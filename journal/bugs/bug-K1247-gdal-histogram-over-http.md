# K1247: GDAL reads a large histogram over HTTP slowly (open)

- **Found by** a developer (a model), in the measurements of [GDAL over HTTP](../gdal-over-http.md).
- **How it shows.** 1,440 x 720 cells of 32 bins took 41 s with rasterio, and 11 s with curl. The values are right.
- **Cause.** A chunk has all bins of its cells, and GDAL reads band after band. Once the array exceeds the coordinator's cache, each band fetches and decodes every chunk again.
- **Options.** Chunks per bin would be a new format of results. A pixel-interleaved file would change its bytes, and make a reader of one bin fetch all. Neither was built.
- **Test.** `VirtualGeoTiffTest.binsOfAHistogramDoNotEachDecodeTheSameChunk`, expected to fail.
