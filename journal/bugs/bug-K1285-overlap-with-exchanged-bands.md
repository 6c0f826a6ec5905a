# K1285: an overlap with exchanged bands or other masks counted twice (partly open)

- **Found by** a tester (a model), on a build after 0.6.0.
- **How it showed.** Two files repeated readings, but `band_1` of one was `band_2` of the other. The second got only the warning of two forecasts.
  So did the differently masked files that [K1282](bug-K1282-overlap-with-another-mask.md) excluded: with over 8 varying variables, or one that lacks several common values.
- **Cause.** Variables were compared by name, and unlabelled bands are named by index ([K952](bug-K952-components-without-labels.md)). Each variable cost two passes over the intersection, hence the limit of 8.
- **Fix.** The join keeps 64 readings that differ from their partners. `VariableMatcher` reads only their chunks, and pairs the variables one to one, across names that differ only in a trailing index.
  Different measurements normally end there, at the first variable without a counterpart. Otherwise `VariableComparer` compares a sample of every pair, within its packings and where both tiles have a value.
  A variable without several common values is no difference if its masks are equal, or if only one tile has further values of it and an equal variable varies with time.
- **Tests.** `test_overlap_with_other_band_order_or_masks_is_a_conflict`, whose 9 cases failed before, and `test_other_measurements_with_common_bands_are_accepted` for distinct files.

| Option, rejected without a measurement | Reason |
|---|---|
| Hash a reading's bands regardless of their order | The fractions of two classes, (0, 1) and (1, 0), would be equal in any two files. It also fails with another mask or packing |
| Compare every pair of variables throughout the intersection | Up to 2n passes for distinct files with n bands, and about n squared for reordered ones |
| Accept any equal variable as proof | Refuses different measurements that share a static field |

## Cost

One `kelvin ingest` of four files of 12 x 180 x 360 random values per variable, each sharing 5 steps with the next, into a cluster with one compute node. All are accepted with a warning.
The builds alternated, 6 runs each after a warm-up. The table has medians and ranges. The machine's 32 cores had a load of about 200, so the wall times show mostly that load.

| Files | Build | Wall time, s | CPU time of the compute node, s |
|---|---|---|---|
| 4 masked variables | bdecc713, before K1282 | 14.3 (9.2 to 25.3) | 1.19 (0.87 to 1.64) |
| 4 masked variables | bb6377f7, with K1282 | 17.4 (10.6 to 35.0) | 1.27 (1.05 to 1.71) |
| 4 masked variables | This fix | 14.6 (9.8 to 29.1) | 1.23 (1.01 to 1.65) |
| 12 bands | bdecc713, before K1282 | 14.7 (11.8 to 17.4) | 2.26 (1.64 to 2.39) |
| 12 bands | bb6377f7, with K1282 | 17.5 (11.5 to 19.5) | 1.91 (1.74 to 2.12) |
| 12 bands | This fix | 19.9 (8.9 to 25.7) | 2.25 (1.95 to 2.47) |

The CPU time is unchanged for masked files. For 12 bands, which are all read at the probes, it is 0.3 s above that of bb6377f7, and equal to that of bdecc713, which does the same work there.
A file that is refused costs two more passes over the intersection for each variable, which was not timed.

## What stays open

| The overlap | Why it is accepted |
|---|---|
| Each file has values of a variable that the other lacks, and they have at most one in common | Two sensors with disjoint coverage and a common analysis field have these values. `test_masked_measurements_with_a_common_variable_are_accepted` requires that they are accepted |
| One file lacks a variable there, and no equal variable varies with time, as in single images | A cloudy scene beside a clear one, both with an elevation band, has these values |
| Bands are reordered, and the files have different numbers of them | Only the common names are paired. Pairing the others was not tried |

In the first two, a verdict from the values refuses the distinct files if it refuses the repetition. `test_overlap_without_common_values_of_one_variable_is_a_conflict` has all three, and is expected to fail.
Runs that state different reference times, or that a scalar coordinate tells apart on one grid and period, are still compared by name, and only allow for other packings.
Exchanged bands in files that do not overlap are K952. The pairing of sparse bands is [K1350](bug-K1350-sparse-bands-paired-wrongly.md), and the false conflict of a sensor with a gap is in [K1203](bug-K1203-equal-values-of-distinct-files.md).
