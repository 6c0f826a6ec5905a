# K287: GeoTIFF bands in another order of levels shared `band_1`

- **Found by.** An independent tester (a model), as a lead; a developer (a model) reproduced it.
- **How it showed.** With the levels 500, 850 on one day and 850, 500 on the next, the mean of `band_1` was 675 instead of 500.
- **Cause.** The fix of K186 gave no sources to bands.
- **Fix.** `BandSources` labels a band by the items that differ between the file's bands: `NETCDF_DIM_*` other than times, `NETCDF_VARNAME`, `GRIB_ELEMENT`
  and `GRIB_SHORT_NAME`. The rules of K186 then apply.
- **Second fix.** A vertical level and the GRIB items label a band even if all bands share them, as in a file of one band. `SpectralRegions` gives a wavelength's
  region as the detail of the source, so red and near infrared in another order are a conflict.
- **Rejected.** Labels from exact wavelengths: a series from two calibrations or instruments would be a conflict.
- **Third fix.** A band without a label states whether it is shorter or longer than up to four bands that regions do not separate from it, as in
  `wavelength vs band_2=shorter`. Unlike a rank, that does not change with further bands. Each is a detail of its own, so recorded sources stay valid.
- **Fourth fix.** A wavelength in the range of a standard band has that range as a further detail, so an only band of 705 or 740 nm is a conflict. The gaps between
  the ranges exceed 2%, so two calibrations are never in two ranges. The existing rule for details applies, so the state machine is unchanged.
- **Remains.** Different bands of one region in the same order are matched by index if they share a range, as an only band of 833 or 865 nm does, or if either is in none. So is an only band of another
  variable or ensemble member. No tolerance decides that: 833 and 865 nm are two bands of Sentinel-2, while 835 and 865 nm are the near infrared of Landsat 7 and 8.
  `AmbiguousFilesTest.distinguishesSources` is expected to fail. A rerun adds no order to a tile that has a recorded region, so the first further file decides it.
- **Lost units.** A copy with only the band items lacks `height#units`, and conflicts with `band[10 m]` until `--assume-same-groups` is given. It is ambiguous:
  rasterio's copies of files at 10 m and at 10 km have the same bytes. `gdal_translate` and `gdalwarp` 3.12.2 keep the item.
- **Cost.** A product that changed its levels needs `--assume-same-groups`, as do single-band files of several levels in one dataset.
- **Tests.** `GdalConversionsTest.givesLevelOneSourceInAnyOrderAndUnits`, `comparesLevelAndWavelengthOfOnlyBand`, `test_bands_of_one_spectral_region_must_keep_their_order`,
  `test_only_bands_of_other_wavelength_ranges_are_a_conflict`.
- **Rerun.** Over tiles from c391550f's command, the first file kept its acknowledgement, the second was a conflict, and `--replace` made the mean 500.

## Retest

An independent tester (a model): On e23543c9, two files with swapped levels had the same `band_1`.

An independent tester (a model): On d1b6e85c, a file of one level agreed with its mosaic, but the fix caused K382. A copy that loses `height#units` is a false conflict. Wavelengths were not tried.

An independent tester (a model): On 8b9869ab, the third fix caused K460. The fourth fix is later.

An independent tester (a model): On 8b9869ab, series of 13 and 224 bands with drifting wavelengths were accepted. The fix caused K460.

An independent tester (a model): On c5b43c87, 705 and 740 nm conflicted, while Sentinel-2 A and B, and Landsat 7 and 8, were accepted. Tiles of 835affc9 state no range, so the first later file may decide it.

## Resolution

Closed: wavelengths and the name of a converted variable are [matched exactly](../component-labels.md), or through a saved alias. Tests: `test_other_wavelength_is_a_conflict`, `AmbiguousFilesTest.distinguishesSources`.
