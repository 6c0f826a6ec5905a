# K382: a band's level hid the units of its GeoTIFF

- **Found by** an independent tester (a model), in the retest of [K287](bug-K287-geotiff-level-order.md).
- **How it showed.** Files of one height, with the items `units=K` and `units=degC`, were averaged to 148.575.
- **Cause.** A band's source had either its level or the file's units.
- **Fix.** Beside a level, the units are a detail of the source.
- **Cost.** None.
- **Test.** `GdalConversionsTest.comparesFileUnitsOfBandWithLevel`.

## Retest

An independent tester (a model): On f7ba2a0f, none of seven combinations of units and levels gave a wrong mean.
