# Matching components exactly

**Problem.** Bands were compared by spectral region, and a measured coordinate's direction counted only under some names and for 16 or more profiles. Each tolerance
mixed something ([K287](bugs/bug-K287-geotiff-level-order.md), [K256](bugs/bug-K256-label-of-two-dimensions.md)), and each narrower one refused a valid series
([K461](bugs/bug-K461-chance-direction-conflicts.md)). No tolerance can work: 833 and 865 nm are two bands of Sentinel-2, while 835 and 865 nm are one band of Landsat 7 and 8.

**Choice.** A component states what its file declares, and any difference is a conflict. The user decides once, with an alias or `--match-by-index` in a saved layout.

**Constraint.** The catalog replays old logs through `Sources`, so its comparisons cannot change. All new logic is in the client (`DatasetLabels`), which rewrites a file's
source into the dataset's before the upload; the catalog still rejects a contradiction between concurrent uploads.

| Question | Rejected | Chosen |
|---|---|---|
| Labels round to 4 digits, so 2500 and 2500.25 cm-1 were one channel | Exact labels: a stored `2500` can be either a rounding or exact, so the result would depend on the order of the files | The label stays, and a detail has 6 digits. Its key contains the label, so only equal labels are compared |
| Datasets of 4cb9b28 | Letting the first new file decide: the rerun of a second calibration would be a conflict. Ignoring their details: red could join near infrared | A wavelength must fit the intervals and order that some tile records (`RecordedRegions`); these describe themselves, so the tables are deleted. A direction or exact value that no tile records is omitted |
| A first file whose coordinate is not monotonic | No detail, which looks like an old tile and disables the check | An empty direction |

**Check.** Six datasets were written by 4cb9b28 and ingested again after an upgrade: two calibrations of six bands, 833 and 865 nm, two variable names, an up and a down cast,
drifting wavenumbers, and 599 and 601 nm. Five got their first acknowledgements. The last is a conflict until an alias is saved: within 1% of a region's bound, that release
recorded nothing, which equals a file without wavelengths. Omitting the wavelength there would also disable the check in any dataset whose first file has none.
