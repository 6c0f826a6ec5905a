# K224: a single pixel gets the position that another variable lists (partly open)

- **Found by** an independent tester (a model), in the retest of K217 and K219. d6359ce reads the original case correctly.
- **How it showed.** After `isel(time=3, lat=[1], lon=[1])`, `bt` was stored at the scalar `storm_lat` that `vmax` lists, without a warning.
- **Cause.** A listed pair of one element counts as a single record, and is preferred to a plain pair of one element.
- **Fix.** If all pairs have one element, the plain one wins if a measurement has its row and column and lists no other pair.
- **Failed attempts.** Applying that preference after the one for single records changed nothing.
- **Remains.** A list of one site still gets the listed scalar. With a time such as `obs_time(t)` of one step, the pixel now has its own position,
  but the time of the file's attributes, with a warning.
- **Cost.** None seen. With the fix of [K226](bug-K226-pixel-at-track.md), 26 of the tester's 648 layouts became right, 12 wrong ones are refused, 4 have
  that wrong time, and 34 keep a wrong position. No right one changed, nor did any of 560 other files.
- **Tests.** `CoordinateChoiceTest.prefersSinglePixelImageToListedScalar`; `tests/known_bugs/scripts/k224_pixel_at_storm.py` is expected to fail.
