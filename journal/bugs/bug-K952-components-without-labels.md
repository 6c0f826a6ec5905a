# K952: components without labels are matched by index (open)

- **Found by** the fix of [K805](bug-K805-quantities-share-variable.md), which recorded it as a limit.
- **How it shows.** Two GeoTIFFs without band descriptions have VV, VH and VH, VV. `band_1` then averages both polarizations, with exit status 0.
- **Cause.** Neither file states what its bands are. A tile from before feature level 6 is in the same position, since its file's descriptions, standard names and flags were never stored.
- **Why it is open.** The second file has the bytes of a file in the first order whose VV and VH have those values, which the test asserts. No reader can accept one and not the other.

| Option | Verdict |
|---|---|
| Refuse a second file without labels, unless `--match-by-index` is given | Fails every series of undescribed GeoTIFFs, and every dataset of an earlier release at its first new file |
| Compare the bands' ranges or histograms with the dataset's | A guess: seasons and scenes differ by more than neighbouring bands do |
| Record the declarations of an earlier tile when its file is ingested again | Done, at feature level 7, for the first tile that adds a property. It protects a dataset of which one file is ingested again before the first new one. A rerun that contradicts the dataset records nothing, and keeps its acknowledgement |

- **Tests.** `test_bands_without_labels_in_another_order_are_not_mixed` is expected to fail. `test_rerun_records_the_band_descriptions_of_an_earlier_tile` covers the rerun.

## Why no fix exists

A verdict is a function of the new file and of what the cluster has stored. For any two arrays, a file with the bands (VH, VV) has the bytes of one with the bands (VV, VH) in another scene, so a
rule that refuses the first refuses the second, which is ordinary. Likewise, two files that differ only in their band descriptions gave one and the same tile before feature level 6, so nothing
stored tells which of them a new file contradicts. A second attempt considered reading the earlier file again from its recorded source. That is a path on the client, or a URL without its credentials, so only
the user's rerun can do it, which is the third option above.
