# K74: GDAL takes each 0 of a count, sum or histogram for nodata

- **Found by** an independent tester (a model); case `outputs/01`.
- **How it showed.** The mean of a sum over 4 cells was 8, not 2.
- **Cause.** GDAL reports Zarr's required `fill_value` as the nodata value, and it was 0.
- **Fix.** In a Zarr output and in the HTTP store, these arrays have every chunk, and a fill value that no cell has. The command line adds
  the chunks of zeros, and nodes create them on request. Slice packs stay sparse, so stored results are unchanged.
- **Cost.** One small file per empty chunk of such an array. On a loaded machine, an independent tester (a model) measured a very sparse count
  of 360 steps at 0.05 degrees: 81,035 files, 321 MB and 17.9 s, where d6359ce took 58 files, 1.9 MB and 1.4 s. Hard links to one chunk of zeros
  were rejected, because a program that rewrites one chunk in place would change them all.
- **Failed attempts.** No sparse form is right in both GDAL 3.13.3 and zarr 3.4.1. GDAL has one value for absent chunks and for nodata, so it
  leaves an absent chunk's zeros unmasked only if `fill_value` is null or omitted, and zarr rejects both. GDAL ignores the attributes
  `_FillValue`, `missing_value` and `nodata`, and masks 0 with a fill value of -0.0 too. Shards were not tried: they would save files, but an
  absent inner chunk is the fill value as well, so they are not sparse, and every reader of the output would need that codec.
- **Tests.** `ResultSchemaTest.explicitZerosKeepEveryValueAndUseNoFillValueOfZero`,
  `test_gdal_reads_the_values_and_masks_only_missing_ones`. `test_count_has_no_more_files_than_mean` shows the cost, and is expected to fail.
- **Rerun.** `outputs/01` exits 0.

## Retest

An independent tester (a model): On 4232225, zeros were right and unmasked in GDAL and xarray on eight grids. It found a regression: a sparse count's Zarr output grew from 58 files and 1.9 MB to 81,035 files and 321 MB.
