# K289: GeoTIFFs with different `units` items shared a variable

- **Found by.** An independent tester (a model), as a lead; a developer (a model) reproduced it.
- **How it showed.** Files with 285 `K` and 12 `degC` had the mean 148.5.
- **Cause.** Only a band's units were read, not the file's item.
- **Fix.** The file's item becomes the label of the band's source, independent of its spelling, so other units are a conflict, also in a rerun.
- **Rejected.** Storing them as the variable's units changes the tile's bytes. Each rerun, and each further file of a correct dataset, would be a conflict.
- **Cost.** Results still have no units unless `--units` gives them. A file that states no units is accepted beside one with this item.
- **Test.** `GdalConversionsTest.givesConflictingSourcesToOtherFileUnits`.
- **Rerun.** Over tiles from c391550f's command, the file in `K` kept its acknowledgement, and the one in `degC` was a conflict.

## Retest

An independent tester (a model): On e23543c9, `K` beside `degC` was a conflict, and three sets of equivalent spellings were not.
