# K203: One 1 Hz record was repeated at its 20 Hz positions

- **Found by.** An independent tester (a model).
- **How it showed.** In Jason-1's file cut to one record, `swh_ku` had the count 20, even with `--variables`.
- **Cause.** A pair of one element counted as a scalar of the whole file if the finer coordinates shared its dimension, or if it had none.
- **Fix.** Such a pair is a list of one reading if it has measurements of its own: on its dimension, or scalars that list it. The position
  of a platform or of a whole scene stays a scalar.
- **Failed attempts.** Without the exception for scenes, five scalars of GLM's real file were skipped, since they list `lat_field_of_view`.
  Without the rule for a variable that lists both pairs, as xarray writes `time_20hz`, the record was still repeated, along that time.
- **Remains.** If the record's dimension was dropped, and either its measurements do not list its position or the finer ones list it too, they
  cannot be told from scalars of the whole file, and are repeated like those.
- **Cost.** None.
- **Tests.** `CoordinateChoiceTest.doesNotRepeatSingleRecordAtItsSamples`, `keepsScalarThatListsPositionOfScene`.
- **Rerun.** The tester's cases pass.

## Retest

An independent tester (a model): On ea037afc, the retest led to [K217](bug-K217-one-step-image-beside-track.md).
