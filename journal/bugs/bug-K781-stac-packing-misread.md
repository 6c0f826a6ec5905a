# K781: STAC's packing was ignored, or applied twice

- **Found by** an independent tester (a model), on 0.6.0.
- **How it showed.** Raw counts came from an item with `bands` in its properties, an asset without a type or suffix, and a collection with `item_assets`. Earth Search's offset was subtracted again. A nodata of -3.40282e38 missed the lowest float32, and an offset alone reset the file's scale.
- **Cause.** Only two places were read, and a raster was recognized by name, while the reader goes by content.
- **Fix.** `StacBands` inherits each field, and `StacCollections` fetches a linked collection. The reader decides whether the statements apply, and declares an item's `unit` for a band without units. `boa_offset_applied` gives the offset 0, as the catalog's maintainers state in Element84/earth-search issue 9.
- **Failed attempt.** The first version merged the item's list of bands into every asset by index. A mask could get a reflectance's scale, and stored items another content hash.
- **Cost.** One request for each collection. Items whose `boa_offset_applied` is wrongly false (issue 71 there) still need `--scale`.
- **Tests.** `ListingsTest.inheritsEachFieldOfBand`, `tests/sources/test_statements.py`.
