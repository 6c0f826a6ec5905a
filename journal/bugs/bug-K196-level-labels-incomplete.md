# K196: levels were mixed if their coordinate was numbered, text, repeated or in other units

- **Found by** an independent tester (a model), in the retest of [K190](bug-K190-auxiliary-level-coordinate.md).
- **How it showed.** `t_0` had 500 and 850 hPa if `level = [0, 1]` stood beside a listed pressure, the listed labels were text, or a value
  occurred twice. 100 hPa and 100 Pa were one level.
- **Cause.** The label was the first numeric coordinate with distinct values, without its units.
- **Fix.** Listed coordinates count beside one that may only number the indices ([K220](bug-K220-numbered-bands-refused.md)). Listed text counts, coordinates with repeated values are combined, and
  pressures, lengths, durations and frequencies are converted to SI units.
- **Cost.** Numbered channels whose listed wavelengths differ between files, or levels with units in only some files, are a `conflict`
  until `--assume-same-groups` is given.
- **Test.** `test_level_keeps_its_name_however_files_state_it`.
- **Rerun.** The tester's script shows no wrong value.

## Retest

An independent tester (a model): On ea037afc, 33 series led to [K220](bug-K220-numbered-bands-refused.md).
