# K1211: overlapping downloads that were packed separately counted twice

- **Found by** a tester (a model), on a build after 0.6.0.
- **How it showed.** Two int16 files with their own scales shared 12 steps, and got only the warning of two forecasts.
- **Cause.** Values were compared by hashes, and those of the two packings differ by their rounding.
- **Fix.** If the packings differ, `RepackedValues` compares 1,024 sampled readings of each of up to 8 variables within the sum of the steps. If none differs, all partners count as equal.
- **Rejected.** Hashing rounded values fails at every edge of a bin. Counting a majority would refuse similar forecasts that are packed as bytes.
- **Cost.** Two more passes over the intersection, for each variable up to the first that differs. Not covered: a corrected value among repacked ones, precision that was removed without a packing,
  and repacked copies with the same positions that a scalar coordinate tells apart, which the screening by ranges excludes.
- **Test.** `test_separately_packed_downloads_are_a_conflict`.
