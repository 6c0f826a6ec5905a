# K874: A wrong saved fill value could not be corrected

- **Found by** an independent tester (a model), before release.
- **How it showed.** `--fill 999 --save-layout` kept a saved 0 too, and the documented `--fill nan` was "not a number".
- **Cause.** Fill values always added up, and Java parses only `NaN`.
- **Fix.** With `--save-layout`, fill values replace those saved for their variable. `nan` is parsed in any case.
- **Cost.** Replacing a value for all variables in one of them is refused.
- **Tests.** `OptionLayersTest.savingReplacesSavedFillValuesOfSameVariable`.
