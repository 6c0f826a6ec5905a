# K221: Ordinary variables were skipped beside a second pair

- **Found by.** An independent tester (a model). K198's fix caused it.
- **How it showed.** `cloud_latitude` in a subgroup excluded all variables of that group, and `latitude_2` excluded `no2`. The warning named none.
- **Cause.** Any pair of the chosen shape owned the variables nearer to it, and any last digit was a qualifier.
- **Fix.** A pair with the qualifier `cloud`, `surface`, `terrain` or `glint` does not own a group by proximity. The digit of common gases and of
  `sigma0` is no qualifier. The warning names the skipped measurements and the options that ingest them.
- **Failed attempts.** None.
- **Cost.** A `no2` that does lie at `lat2` gets the chosen pair, as in d6359ce, unless it lists `lat2` in `coordinates`.
- **Tests.** `CoordinateChoiceTest.keepsVariableUnrelatedToSecondPair`, `namesSkippedMeasurementOfSecondPairInWarning`.
- **Rerun.** The tester's cases pass.

## Retest

An independent tester (a model): On bdb5c62f, the 3 original cases passed.

## Second fix

- **Cause.** `T2` beside `lat2`, and `psurf` in the group of `model_latitude`, have the layout of K198's second swaths, and were skipped like them.
- **Fix.** If only a name or a group ties a measurement to a second pair, and the plain pair is in its scope, the file is refused. `--lat` and `--variables` settle it.
  With `--lat` alone the variable is skipped, now with the warning.
- **Cost.** K198's true second swaths of these layouts need `--lat` too, unless they list their pair in `coordinates`.
- **Test.** `CoordinateChoiceTest.refusesMeasurementThatOnlyResemblesSecondPair`. It took over six cases of K198's tests that expected the guess, and asserts their results with `--lat` and with `coordinates`.

An independent tester (a model): On efe81a3a, the files were refused. The changed tests assert more than before, but add `first_flag`: without it, a file with both pairs in one group is refused even if its measurements list their coordinates.
