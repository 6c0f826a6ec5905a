# K877: A collection's scaling was ignored if the asset listed another number of bands

- **Found by** an independent tester (a model), before release.
- **How it showed.** Raw counts were stored.
- **Cause.** Lists of different lengths were not merged, and nothing reported it.
- **Fix.** It counts as a collection that cannot be read: integers need `--scale`.
- **Cost.** None.
- **Tests.** `ListingsTest.reportsCollectionThatScalesAnotherNumberOfBands`.
