# K129: A masked GeoTIFF needed memory in the square of its band count

- **Found by.** An independent tester (a model).
- **Symptom.** 14 MB of pixels did not fit in 1 GiB.
- **Cause.** Each band widened the whole interleaved plane.
- **Fix.** A band with masked pixels or omitted blocks is copied out of the plane first, and the estimate counts the copies.
- **Cost.** None.
- **Tests.** `GeoTiffTest.keepsOneValuePerPixelForEachMaskedBand`.
- **Case.** `masked_multiband_heap` passes.

## Retest

An independent tester (a model): On 61d18a1, the fix held.
