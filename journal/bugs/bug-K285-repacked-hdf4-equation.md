# K285: Negative values that CDO had packed were decoded by HDF4's equation

- **Found by.** An independent tester (a model).
- **How it showed.** In a file derived from HDF-EOS2, the mean of -40 to -30 °C was about 0.
- **Cause.** An offset below minus the span of the scaled type was taken as proof of HDF4's equation. The midpoint of repacked negative values can be one too.
- **Fix.** HDF4's equation also needs a factor of at most 3 digits, and an offset of at least 1% of the packed span. With neither, CF's equation applies.
  With only one of them, the file is refused until `--scale` decides.
- **Cost.** A true HDF4 variable with such an offset and a fitted factor needs `--scale`, which changes its hash.
- **Test.** `PackingConventionsTest.doesNotSubtractOffsetOfRepackedNegativeValues`.
- **Rerun.** The tester's script reads -35.

## Retest

An independent tester (a model): On e23543c9, the script passed; nothing else was tried.
