# K805: Different quantities or units shared a variable

- **Found by.** An independent tester (a model), finds files/06 and files/15.
- **How it showed.** Bands `VV, VH` and `VH, VV`, kelvin and Celsius in `GRIB_UNIT` or STAC, kelvin and no units, and upward and downward fluxes were averaged.
- **Cause.** These declarations were not recorded, and a band without a source matched any.
- **Fix.** An upload states [declarations](../variable-declarations.md), which the leader compares with those of the live tiles.
- **Cost.** New fields in the log and the snapshot, from feature level 6 on. Tiles of earlier releases have only the declarations that their sources show.
- **Tests.** `DeclarationsTest`, `test_variable_quantities.py`.
