# K1349: an absent STAC collection's nodata value is lost beside --fill (open)

- **Found by** a model that read the code. It is the rest of [K1210](bug-K1210-unreadable-collection-loses-nodata.md).
- **How it shows.** While the collection gives 404, `--fill 7 --replace` replaces a tile with one in which the collection's nodata value 10 counts. The same holds beside the file's own nodata value, and for a scale of floating-point values.
- **Cause.** After a permanent failure, `--fill` settles the nodata value, although it otherwise only adds to the collection's.
- **Mitigation.** The case with `--fill` was silent, and now has a warning (`StatedPackingTest.warnsOfFillFlagBesideUnreadableCollection`).
- **Why it is open.** A passing 404 looks like a dangling link, and a routine `--fill` like the answer to the refusal. Refusing both would leave no way to ingest such an item with `--stac`. A fix needs a flag that waives the collection.
- **Test.** `test_absent_collection_keeps_its_nodata_beside_a_fill_flag`, expected to fail.
