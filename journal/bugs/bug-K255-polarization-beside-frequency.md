# K255: polarizations were mixed beside a frequency, or in files of one band

- **Found by** an independent tester (a model), in the retest of [K242](bug-K242-shared-text-label.md).
- **How it showed.** Files of polarization V and H were averaged if `frequency` had units or fractions, or if each had one band.
- **Cause.** Listed coordinates counted only where the dimension's own did not identify its indices, and a variable without components had no label.
- **Fix.** A listed polarization always counts, as does a single text that is named for a band, channel or polarization.
- **Rejected.** Counting every single text: a station's or scene's name differs between the files of one quantity.
- **Cost.** A series whose one band changes its name needs `--assume-same-groups`.
- **Test.** `test_polarization_always_identifies_a_band`. The tester's script passes.

## Retest

An independent tester (a model): On 8c01bc3c, the original cases were conflicts. Files that share a mask, name a file as their band, or state one polarization in two layouts
were falsely refused (`test_files_of_single_bands_are_accepted`), and `polarization(time)` and `polarization_name` still mixed. These are fixed, and the tester's
scripts pass. [K256](bug-K256-label-of-two-dimensions.md) remains.

An independent tester (a model): On bf38bb59, V against H was a conflict.
