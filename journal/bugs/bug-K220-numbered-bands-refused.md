# K220: series with numbered bands were refused

- **Found by** an independent tester (a model), in the retest of [K196](bug-K196-level-labels-incomplete.md), whose first fix caused it.
- **How it showed.** Files with `band = [1, 2]` and a listed time or file name per band were a `conflict`, and so was the subset `[1, 2, 4]`.
  `level = [2, 3]` beside a listed pressure still mixed levels.
- **Cause.** Which coordinate labelled a dimension depended on whether its values counted from 0 or 1.
- **Fix.** Integers without units are combined with every listed coordinate but times, dates and file names. Converted values are always
  rounded, so that 1013.25 hPa equals 101325 Pa.
- **Cost.** A number that has another pressure or wavelength than in earlier files is a `conflict`, where the first fix renamed it.
- **Tests.** `test_numbered_level_must_keep_its_pressure`, `test_level_keeps_its_name_however_files_state_it`.
- **Rerun.** The tester's series of bands are accepted, and the numbered levels with swapped pressures are refused.

## Retest

An independent tester (a model): On bdb5c62f, 9 series led to [K227](bug-K227-dotted-labels-and-scene-ids.md).
