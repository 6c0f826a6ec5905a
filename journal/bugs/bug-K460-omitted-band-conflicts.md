# K460: a band that `--variables` omits caused a conflict

- **Found by** an independent tester (a model), on 8b9869ab. It is a regression by the third fix of [K287](bug-K287-geotiff-level-order.md).
- **How it showed.** Two GeoTIFFs with the same selected bands conflicted, since an omitted band had 783 nm in one and 865 nm in the other.
- **Cause.** `SpectralRegions` compared a band with all bands of the file.
- **Fix.** It reads only the wavelengths of the selected bands.
- **Failed attempts.** None.
- **Cost.** A selected band that is swapped with an omitted one is a conflict only if their regions or ranges differ.
- **Test.** `test_only_selected_bands_must_keep_their_order`.

## Retest

An independent tester (a model): On c5b43c87, the script passed.
