# Product profiles

## Problem

Ingest no longer ranks interpretations, so a published product with two positions or a composite time would be refused. Such files were read without an option
before, and their reruns must get their first acknowledgements. That needs the same tile bytes, and not only the right readings.

## Method

A corpus of 2,035 files came from the test data of about 55 public repositories: granules, subsets, files generated from CDL, and 63 skeletons with the headers of real
products and synthetic values. Many have no position at all; release 4cb9b28 reads 800 without an option. Each file was encoded by both readers, and the hashes compared.

| Inputs | The release reads | Same bytes | Other bytes | Now refused | Newly read |
|---|---|---|---|---|---|
| The corpus, with the first 45 profiles and a draft of the resolver | 800 | 725 | 25 | 49, and one out of memory | 12 |
| The corpus, finally | 800 | 780 | 16 | 4 | 28 |
| Its files with `--lat`, `--time` or `--variables` | 587 | 564 | 13 | 10 | 2 |
| Its files after xarray or NCO had subsetted, squeezed or flattened them | 656 | 632 | 13 | 11 | 6 |

Of the 16 with other bytes, 14 have a time at the end of its bounds, which is now the midpoint. A glider's header and an SBUV skeleton lose columns that hold another
position or time. The 4 refusals are a simulated product with three pairs, two copies of a synthetic swath with both `Date` and `Time`, and an epoch in the year 0.

On a running cluster, the release ingested 202 inputs, and the new build then repeated 64 of those commands. 61 got their first acknowledgement, among them all
published sample files. The other 3 are among the refusals above.

## Choices

| Question | Options | Choice |
|---|---|---|
| What a profile matches | The file's name, its attributes, its variables | Variables where they are distinctive, since subsetters keep them and users rename files. GeoTIFFs have only their names |
| One profile per product, or several that merge | One is easier to read | Several: a subset that has lost its orbit number still gets its time |
| A granule key for GHRSST | Its start time | None. Subsetters can change the start, and two different keys would hide a duplicate that platform and instrument reveal |
| Overrides | `*`, or a list | A list. With `*`, a tester's file of matchups was read at its collocated sounder's time, 20 hours off |

## Wrong guesses

- IMERG was taken for the only product that declares the calendar `julian` for Gregorian dates. The corpus added NCEI's templates, Argo-format profiles and NOAA's GFS,
  all of which would have moved by 13 days. Others may exist.
- The documented products were taken for the main risk. Most regressions were elsewhere: quality flags taken for latitudes, empty time dimensions, and the order
  among equal times. Those needed changes to the rules, and no profile.
- Jason needed only its 1 Hz layout, it seemed. With `--lat lat_20hz`, the draft resolver then took the 1 Hz time without an error.
- Ten files from ARM's archive were refused as unfinished. They are padded to a multiple of 1,024 bytes with a copy of the previous block, which is now recognized.

## Not checked against a real file

No real granule of NASA's ocean colour Level 2, VIIRS Level 1 or Sentinel-3 SRAL was found. Their profiles are tested only on miniatures. JPSS sensor data records
have no profile, and need `--time`.
