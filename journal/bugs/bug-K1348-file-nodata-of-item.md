# K1348: a collection's nodata replaced an item's file:nodata

- **Found by** a model that read the code, on a build after 0.6.0.
- **How it showed.** Pixels with the item's `file:nodata` counted as data if the collection stated another `nodata`, without a warning. During an outage of the collection ([K1316](bug-K1316-unavailable-collection-fails-complete-item.md)), the item's value applied.
- **Cause.** `StacBands` merged the fields of all levels by key, and then preferred `nodata`.
- **Fix.** The first level with either key decides, as documented. That also holds among an item's band, asset and properties.
- **Cost.** None.
- **Test.** `test_file_nodata_of_item_precedes_nodata_of_collection`.
