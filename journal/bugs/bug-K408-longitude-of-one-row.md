# K408: the longitude axis of one row, column or cell was not wrapped

- **Found by** an independent tester (a model), on 835affc9.
- **How it showed.** One row of a grid from 20.5° to 379.5° gave 1,020 of 1,080 readings; the others counted as invalid coordinates.
- **Cause.** Only a grid's axis was wrapped, and dimensions of length 1 make no grid.
- **Fix.** `LongitudeAxis.isAxis` also accepts a single latitude or longitude that shares no dimension with the other. Lists of points are unchanged.
- **Failed attempts.** None.
- **Cost.** Misread tiles need `--replace`. A station's scalar longitude is wrapped too, since it looks like a selected cell.
- **Tests.** `LayoutTest.wrapsLongitudeOfGridSubsetButNotOfPoints`.

## Retest

An independent tester (a model): On 16ad2224, the script passed for a row, a column and a cell.
