# K221: Ordinary variables were skipped beside a second pair

- **Found by.** An independent tester (a model). K198's fix caused it.
- **How it showed.** `cloud_latitude` in a subgroup excluded all variables of that group, and `latitude_2` excluded `no2`. The warning named none.
- **Cause.** Any pair of the chosen shape owned the variables nearer to it, and any last digit was a qualifier.
- **Fix.** A pair with the qualifier `cloud`, `surface`, `terrain` or `glint` does not own a group by proximity. The digit of common gases and of
  `sigma0` is no qualifier. The warning names the skipped measurements and the options that ingest them.
- **Failed attempts.** None.
- **Remains.** `T2` beside `lat2`, and `psurf` in the group of `model_latitude`, have the layout of K198's second swaths and are skipped like them.
  A refusal would also reject those files. `tests/known_bugs/scripts/k221_variable_beside_second_pair.py` shows it.
- **Cost.** A `no2` that does lie at `lat2` gets the chosen pair, as in d6359ce, unless it lists `lat2` in `coordinates`.
- **Tests.** `CoordinateChoiceTest.keepsVariableUnrelatedToSecondPair`, `namesSkippedMeasurementOfSecondPairInWarning`.
- **Rerun.** The tester's cases pass.

## Retest

An independent tester (a model): On bdb5c62f, the 3 original cases passed.
