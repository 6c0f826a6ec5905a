# Duplicates by granule identity and coinciding readings

## Problem

A position hash and two sampled positions missed subsets, reordered float32 copies (K409) and granules with another shape (K23). They also took
two halves of one scene for duplicates, and the suggested `--replace` ended the first half. The new Python tests showed each on 4cb9b28.

## Options

| Option | Verdict |
|---|---|
| Overlap of boxes and times alone | 24 of the reference dataset's 444 regional granules would conflict |
| A MinHash per tile | Not built. A few bytes cannot show that a small subset is contained, and rounding changes hashes |
| An exact join of two tiles | Not built. Its memory grows with the tile, up to 2^30 readings |
| The leader calls a compute node during the commit | A long comparison outlasts the commit's timeout, and the retry starts again under a new blob id |
| The leader's reply names pairs, and the relay compares samples (chosen) | Three passes over two stored tiles in a few MiB. The same code serves uploads, legacy tiles and `dataset check` |

## Decisions

- **The key is in the coordinate hashes**, as `:orbit`, `:scene`, `:granule` and `:group`. The record's format is unchanged, and a part costs 8 bytes only where a file states it.
  One hash of all parts would differ as soon as a revision adds an attribute, so each part is compared only if both tiles have it.
- **A key needs a common footprint.** By key and overlap alone, the left and right halves of a diagonal swath conflict, and so do the day and night grids of
  one sensor. The first draft's footprint had no time, which leaves the second case.
- **An instant has no overlap with a corrected instant**, so images with the same orbit are candidates within 40 s. A scene is not enough: GOES repeats `CONUS`.
- **Disjoint means no shared valid reading.** With "under half", a reprocessed granule with another cloud mask would be accepted beside the old one. Between none and half, the file is a conflict
  that `--replace` does not settle. A tile without values is disjoint from all, so it stays a duplicate. In an image of 1 m pixels the next pixel is within 0.00005°,
  so the tolerance for valid partners shrinks to a quarter of the spacing.
- **Groups are recorded at the first replacement**, for new tiles as for old ones. Recording them at `--keep-both` gives the same members, but makes that option read
  every coinciding tile and wait for the commits in flight. Only the first replacement in an ensemble reads its members.
- **A replacement is exempt if the replaced tile was as close a duplicate.** The first version required a group for equal positions even of another platform,
  which refused a correction that 4cb9b28 accepts; `test_revised_granule_is_a_conflict_unlike_its_neighbours` found that.
- **`--replace` under the tile's own id may drop variables.** The documented contract is that later snapshots see only the new content, and the user has named the tile.
- **At most 32 tiles that merely overlap are read.** Otherwise 1,000 files of points from one day need 500,000 comparisons. A copy has the most similar bounds; a small subset among more
  than 32 overlapping tiles can be missed. [Sketches](screening-candidates.md) have since replaced this limit.
- **Another platform does not excuse shared readings.** The first version skipped such candidates, and an independent tester (a model) had a subset counted twice by spelling
  `Aqua` as `EOS-Aqua`. The measurements below precede that change, which reads the overlapping tiles of other platforms too.
- **`same_instrument` needs simultaneous readings.** That tester's drifters with one `platform` value, and a grid's 00 UTC and 12 UTC series, were false conflicts, since a
  footprint has only the first and last time of a cell. A time axis in the footprint would grow with the steps, so the bins around the 4,096 sampled readings are probed instead.
  One tolerance does not do: 40 s in a cell misses a swath whose clock moved by minutes, and minutes merge interleaved series. So a swath needs any reading within 40 s and a near one
  within 15 minutes. A key keeps the looser footprint.
- The samples of reordered rasters are deleted, since the comparison covers any order.

Two fixtures of the upgrade tests were duplicates by the new rule: a "neighbour" with two of three readings in common, and a raster shifted by exactly one column.

## Overlaps of half or less

[A later decision](repeated-readings.md) replaces the report with a conflict where the values are equal.

These were counted twice without a word, and so was a copy with another scalar coordinate.

| Option | Verdict |
|---|---|
| A conflict for any shared reading | Consecutive AVHRR GAC files repeat scan lines (pygac-fdr's README), and tiled rasters have common margins. Each would need `--keep-both` |
| Drop the shared readings | A tile would depend on the order of ingest, and deleting its neighbour would leave a hole |
| A lower threshold | Ground stations' dumps overlap by any amount, and two downloads can share 1% |
| By structure, with a report for the rest (chosen) | Equal values at several common steps of a fixed position, in different periods, come from overlapping downloads: a conflict. Scan lines, margins, one boundary step and forecasts are a product's own: a warning with the count |

A uniform sample of a tile misses one repeated line, so `SharedReadingCounter` samples only within the other tile's bounds. Values must vary among the partners, or two dry days would be
copies. Levels and members are exempt by name, since an ensemble's members can start equal. For other scalar coordinates, tiles of one size whose ranges differ are not read,
which keeps 50 runs of one grid from costing 32 scans each.

The report has a price where every file overlaps. Each archive below has 100 files of 250,000 readings, and went into a new local cluster with one compute node,
alternately with d27fe60c and fd1e4777, on 32 cores with a load of 80 to 86.

| Archive | Seconds before | After | Nodes' CPU seconds before | After |
|---|---|---|---|---|
| Swaths that repeat 5% of their lines | 5.0, 6.1, 7.0 | 7.8, 8.8, 8.1 | 17.7, 20.1, 21.0 | 23.6, 24.3, 23.5 |
| Rasters with margins of 9%, and up to 8 neighbours | 5.2, 5.1, 7.5 | 11.6, 11.8, 13.6 | 15.8, 16.0, 15.6 | 23.2, 23.0, 25.0 |

A flight recording of the rasters had only 396 samples on the compute node, half of them in `ReadingSample`'s maps. Each comparison reserved 12 MiB of a budget of 16 MiB,
so a node ran one at a time, a column per round trip. A count of shared readings has one sample, and now reserves 3.5 MiB (computed, not measured), which lets four run.
The gain is not established: with a load of 110 to 120, the rasters took 20.1 and 21.9 s before, and 22.6 and 14.0 s after. Commits of neighbours still wait for each other.

### Tiles that a scalar coordinate tells apart

An independent tester (a model) tried 64 sets of files, and these rules failed:

| Rule | Failure | Now |
|---|---|---|
| Such tiles are read only if they overlap by over half, and not if they have one size and different ranges | Rolling windows and downloads with another `expver` counted twice without a warning, as did granules with a scalar `orbit` | Only tiles with equal positions and times skip the reading and the report. Of the newly read tiles, 4 are compared, since a forecast overlaps dozens of earlier runs |
| Any partners with equal values make a copy | Would refuse the margin of two diagonal images, once those are read | Over half of one tile's valid readings need a partner |
| The first 8 variables are compared | Two runs with 9 static fields were a conflict | Variables with different ranges come first |
| A reference time counts only as a variable | cfgrib names it `time`, so runs that share most steps were a conflict, unlike in 4cb9b28 | Its hash is `:reference_time`. It counts only if the periods differ, since no query can select by it |

## Dense readings

Each probe scanned the sampled readings of its cell of 1/2048°, and updated two hash maps per partner. The promise audit measured 72 s for 40,000 readings within
0.00002°. A profile with many values at one position, and an image with pixels of centimetres, have the same cost.

| Option | Verdict |
|---|---|
| Remove a reading from its cell once it is matched | Not built. Readings just beyond the tolerance are never removed, and equal values need a second search |
| Cells as small as the tolerance | Not built. Two clusters in neighbouring cells are still compared pairwise |
| A k-d tree per time, which skips matched subtrees (chosen) | 4,096 sampled readings against 500,000 probes: 0.1 s if all match, and 3.2 s if all are just beyond the tolerance |

`PartnerSearch` is that tree. A second one, keyed by time and values, finds the partners with equal values. The bit filter of cells still ends most probes.

## Cost

On 8 cores of a machine with a load average of 45 to 185, which dominates the differences. Seconds for `kelvin ingest` into a new local cluster, in the order of the runs:

| Archive | Tiles | New | 4cb9b28 | New | 4cb9b28 |
|---|---|---|---|---|---|
| Reference swaths of 128 × 128 | 4,476 | 35.9 | 14.4 | 15.4 | 44.7 |
| Events | 363 | 11.2 | 3.8 | 4.4 | 17.8 |
| Scenes | 227 | 4.2 | 2.8 | 3.1 | 17.5 |
| Swaths | 520 | 6.1 | 3.8 | 5.3 | 25.6 |
| Tracks | 243 | 7.7 | 3.2 | 6.1 | 16.0 |

Only the middle two runs had a similar load. The tracks share their boxes and times, so they are read: `dataset check` takes 3 to 4 s for them, and about 1 s or less for
each other archive. No file was a conflict, and the check listed none.

`CatalogBenchmark 10000000` needs 521 bytes per tile with an orbit, against the 514 recorded without. A decision takes a median of 69 µs (99th percentile 0.7 ms) if the tiles were
ingested in time order, and 2.3 ms (20 ms) if shuffled, since each of the 611 segments then spans all times. That limits such a dataset to about 430 commits a second.
