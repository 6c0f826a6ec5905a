# K850: each range request for a GeoTIFF describes all its bands again (open)

- **Found by** an independent tester (a model).
- **How it shows.** A request for 16 kB cost the coordinator 0.06 CPU seconds with 730 bands, and up to 2.6 s with 62,050.
- **Cause.** `GeoTiffRoute` creates a `VirtualGeoTiff` for each piece, whose constructor encodes the whole directory.
- **Proposed fix.** Encode the directory only for ranges that include it, or cache it.
- **Test.** `VirtualGeoTiffTest` is expected to fail. A cache in the route needs a test there instead.
