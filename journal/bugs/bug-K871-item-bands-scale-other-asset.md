# K871: An item's bands scaled an asset that has none of them

- **Found by** an independent tester (a model), before release.
- **How it showed.** A cloud mask's class 4 was stored as -0.0996.
- **Cause.** The item's equal bands were collapsed into one that fits any file.
- **Fix.** The item's list does not count if other assets list all of it. Otherwise a packing from it needs a file with as many bands.
- **Cost.** An item that states the packing of one-band assets only in one list of them all is refused.
- **Tests.** `ListingsTest.ignoresBandsOfItemThatOtherAssetsList`, `countsBandsOfItemOnlyIfTheyStatePacking`, `StatedPackingTest.refusesAnotherNumberOfBandsThanItemHas`.
