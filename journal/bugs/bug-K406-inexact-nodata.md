# K406: pixels in GDAL's nodata mask counted as readings

- **Found by** an independent tester (a model), on 835affc9.
- **How it showed.** After `gdalwarp -ot Float64 -srcnodata -9999.9`, pixels of -9999.900390625 gave a mean of -940.14 instead of 66.5.
- **Cause.** Kelvin compared exactly. GDAL's `GDALNoDataMaskBand` compares float32 and float64 with `ARE_REAL_EQUAL`, whose tolerance is 2^-22 of the sum,
  and truncates the nodata value for integers.
- **Fix.** `InexactNodata` masks the same pixels in all three cases. It leaves pixels that are missing already, so other files keep their content hash.
  The items `_FillValue` and `missing_value` are still compared exactly, and scaled integers are unchanged.
- **Failed attempts.** None.
- **Cost.** One more pass over a floating-point band with a nodata value, and a copy of a band that has such pixels, which the heap estimate omits.
  Misread tiles need `--replace`.
- **Tests.** `python/tests/test_nodata_mask.py` compares each pixel with GDAL's mask, on both sides of the tolerance.

## Retest

An independent tester (a model): On 8b9869ab, counts matched GDAL's mask in all 13 cases, against 2 before. Thirteen ordinary series kept their acknowledgements.
