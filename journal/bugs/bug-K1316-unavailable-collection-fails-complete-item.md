# K1316: an unavailable STAC collection failed an item that needed nothing from it

- **Found by** a tester (a model), on a build after 0.6.0. The fix of [K1210](bug-K1210-unreadable-collection-loses-nodata.md) caused it.
- **How it showed.** While the collection gave 503, an item with a scale, an offset and a nodata value was `data_unavailable`, also with `--scale` and `--fill`.
- **Cause.** `StacAssets` threw before the flags and the file were known.
- **Fix.** It passes the failure on, and `StatedPacking` throws it unless the collection could change neither the scaling nor the nodata value.
  Unlike after a 404, the file's nodata value, `--fill`, a floating-point type and a saved layout do not suffice, since the next attempt could read the band differently.
- **Rejected.** Accepting `--fill` in place of the item's nodata value. It adds to the collection's, so the rerun after the outage read other values, and was a `conflict`.
- **Cost.** An item that fails is downloaded first. One that passes lacks the comparison of the units, band names and data type that only the collection states, with a warning. An item without a numeric nodata value must wait, or be ingested without `--stac`.
- **Tests.** `test_complete_packing_needs_no_available_collection`, `StatedPackingTest.failsBandWhoseUnavailableCollectionMayStateItsPacking`.
