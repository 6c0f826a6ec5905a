# K224: a single pixel gets the position that another variable lists

- **Found by** an independent tester (a model), in the retest of K217 and K219. d6359ce reads the original case correctly.
- **How it showed.** After `isel(time=3, lat=[1], lon=[1])`, `bt` was stored at the scalar `storm_lat` that `vmax` lists, without a warning.
- **Cause.** A listed pair of one element counts as a single record, and is preferred to a plain pair of one element.
- **Fix.** If all pairs have one element, the plain one wins if a measurement has its row and column and lists no other pair.
- **Failed attempts.** Applying that preference after the one for single records changed nothing.
- **Cost.** None seen. With the fix of [K226](bug-K226-pixel-at-track.md), 26 of the tester's 648 layouts became right, 12 wrong ones are refused, 4 have
  that wrong time, and 34 keep a wrong position. No right one changed, nor did any of 560 other files.
- **Tests.** `CoordinateChoiceTest.prefersSinglePixelImageToListedScalar`.

## Second fix

- **Cause.** The first fix needed both a row and a column, so a list of one site still got the listed scalar. A scalar pair did not share a track's time
  unless that had a certain name, so a pixel of one step got the start attribute.
- **Fix.** Any dimension of the plain pair's own counts. The other layouts are checked, and the time is shared, as in [K226](bug-K226-pixel-at-track.md#second-fix), which has the cost.
- **Test.** `PositionAmbiguityTest.ignoresSinglePositionThatAnotherVariableLists`.

## Retest

An independent tester (a model): On efe81a3a, the fix held.
