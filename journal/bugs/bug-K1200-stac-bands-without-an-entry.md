# K1200: STAC bands without an entry got another band's packing, or none

- **Found by** a tester (a model), as the rest of [K1107](bug-K1107-collection-bands-by-index.md).
- **How it showed.** An item with red and swir16 in a collection of red and nir scaled swir16 as nir. `NIR, Red` got each other's scales. A list of two bands left a file's third raw, even
  of the asset's own `raster:scale`, and a list of one scaled all bands. A collection's `nodata` was dropped if its unnamed bands differed in number.
- **Cause.** `StacBands` fell back to the index whenever names failed, and could only report a whole collection as unusable, and only for its scaling.
- **Fix.** Each band is matched by itself: by name, whatever its case and leading zeros, or by index only where a name is absent and nothing contradicts the order. The others, and those beyond
  the list, are `UnmatchedBands`. They get what is stated for the whole asset, and are refused, with the flags, if any entry would give them another scaling or a further fill value.
- **Rejected.** Applying a packing that all entries share: the unlisted band is typically a mask or a quality band, for which that scale and a `nodata` of 0 are wrong.
- **Cost.** Items that name bands otherwise than their collection (`B8` and `nir`), or list one entry for several bands, now need flags. So do floating-point files in that case, which had a warning.
- **Tests.** `ListingsTest.assignsScalesOfCollectionByBandName`, and in `tests/sources/test_statements.py` the four from `test_collection_scales_bands_by_name` on.
