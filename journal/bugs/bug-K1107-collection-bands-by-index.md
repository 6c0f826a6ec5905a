# K1107: a STAC collection's scales went to the bands of other names

- **Found by** a tester (a model), on a build after 0.6.0.
- **How it showed.** The collection defined red and nir, and the asset listed nir and red. Each band got the other's scale.
- **Cause.** `StacBands` paired lists of equal length by index.
- **Fix.** They are paired by name or common name. If only some names match, and one at another index, the collection cannot be used.
- **Cost.** None. Left for [K1200](bug-K1200-stac-bands-without-an-entry.md): a list of fewer bands than the file has leaves the others raw, and a collection's `nodata` alone is dropped if its unnamed bands differ in number.
- **Tests.** `ListingsTest.assignsScalesOfCollectionByBandName`.
- **A second tester (a model)** showed it for names in the item's properties, which now count: `assignsScalesOfCollectionByBandNamesOfItem`. Names that differ in case or are only in `raster:bands`, and a band whose name the collection lacks, were still paired by index until K1200.
