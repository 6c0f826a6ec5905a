# K850: each range request for a GeoTIFF described all its bands again

- **Found by** an independent tester (a model).
- **How it showed.** A request for 16 kB cost the coordinator 0.057 CPU seconds with 730 bands, and 2.2 s with 62,050.
- **Cause.** `GeoTiffRoute` creates a `VirtualGeoTiff` for each piece, whose constructor encoded the whole directory.
- **Fix.** The header and the numbers that locate the tiles are cached with the chunks, and so is the directory, which only a range within it needs. Concurrent requests share one encoding.
  The file's bytes are unchanged. The tester's script then measured 0.016 and 0.036 s.
- **Failed attempts.** Caching only the encoding left the parsing of the time steps in each request: 202 kB of allocation with 9,000 bands, against 16 kB with 300. Without the shared encoding, eight readers took 0.18 s per request.
- **Cost.** A directory of up to 9 MB in the cache of chunks. A range of tiles still parses the time steps.
- **Test.** `VirtualGeoTiffTest`.
