# K1210: an unreadable STAC collection lost its nodata value and offset

- **Found by** a tester (a model), on a build after 0.6.0. It is the rest of [K1106](bug-K1106-absent-collection-stores-raw-counts.md).
- **How it showed.** While the collection gave 503 or 404, `--skip-unchanged --replace` replaced a tile with one whose fill pixels counted. The file or the item had a scale.
- **Cause.** `StatedPacking` ignored the failure once anything stated a scale.
- **Fix.** A transient failure fails the item. After another, a band is refused unless flags, the item or the file settle both its scaling and its nodata value.
- **Cost.** An item with a dangling link can need `--scale` and `--fill nan`. A collection's further nodata value beside the file's own, or its scale of floating-point values, is still lost then, with a warning.
- **Test.** `StatedPackingTest.refusesBandWhoseUnreadableCollectionMayStateTheRest`.
