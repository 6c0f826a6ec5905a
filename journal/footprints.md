# Footprints and weights

The figures in this entry were measured on commit 846ce79, whose scan and ingest of footprints were merged.

## Problem

TROPOMI at 0.01° filled 3,170 cells of the half million that its pixels cover, and a complete 0.01° grid queried at 0.01° came back a third
empty. A weighted mean could be written as two sums, but each product was rounded, and a day and a night mean took two queries.

## Weights

`variance` already added exact squares, as a rounded product and its `fma` error. That accumulator now takes two inputs. An aggregate's `where`
makes its first input missing, so no accumulator knows of it.

Overlaps are rounded to float32. With a float32 value the product is then exact in float64, which saves the error sum (16 of 48 bytes a cell), and a
cell inside a footprint gets exactly 1. Fixed-point weights would save 8 more bytes, but a 30 m pixel is 2e-12 of a global cell.

A sum is weighted by the fraction of the footprint, and a mean by that of the cell. One weight for both makes either the sum depend on the resolution,
or the mean favour small pixels. Weighted variances would need exact triple products, and were not built.

## Distributions, masks and mosaics

846ce79 weighted the mean by overlap, but not the median, deviation or histogram beside it: OISST had a median of 287.9 K, and 295.0 K by area. Its mask
selected whole readings by their centres, so a mask inside one footprint selected nothing. A mosaic counted a scene of another UTM zone 4 to 6 times a cell.

| Option | Verdict |
|---|---|
| Weighted percentiles and variances, and clipping each footprint by the mask | Not built: it needs a weight beside each kept value, exact triple products, and a polygon intersection per reading |
| Document the difference | Rejected: the result looks right |
| **Refuse these with overlaps, and add a mode that samples the cells' centres** | Chosen. No weight is needed, so all aggregates agree, and a mask is a test of the same point |

The test of a centre is half-open, and computes a crossing from the side's lower end, so that a centre on a shared side is covered exactly once.
Sides are not snapped in this mode. A mask on a projected grid is refused, because the engine has no inverse projections.

Two parts of the catalog had been rewritten without footprints in mind. It selected tiles by a grid without the margin, and a kept state's removed
tiles would have been listed with the margin of the later snapshot. It now adds the margin, and such queries keep no state.

## Where corners come from

| Option | Verdict |
|---|---|
| From neighbours, in the scan | Rejected by reasoning. A chunk does not record its position in the swath, and extrapolating at its edges would make results depend on the chunking. The catalog would have no bound on a footprint |
| Stored for every tile | Rejected: 10 to 14 bytes a reading in the real swaths, against 10 for a whole synthetic tile, and 4 times the time to read and encode |
| **Stored on request, as ordinary variables** | Chosen. No format changes, and the codec, cache and validation apply as they are |

Corners are integer offsets from the rounded centre, so neighbours decode a shared corner to the same bits, and no gap opens between them.
A regular grid's offsets are constant per row or column: 0.01 bytes a reading. Landsat in UTM takes 2.0.

The mean of four centres is wrong wherever the array is not the ground: across ASCAT's nadir gap, a dropped scan, or the step back between two MODIS
scans. One rule handles all three: a step must resemble the previous or the next one. Readings left without corners in the real files:

| File | Readings | Without corners | Median `coverage` |
|---|---|---|---|
| TROPOMI orbit | 697,675 | 0 | 1.000 |
| ASCAT | 68,544 | 0 | 1.000 |
| AMSR2 | 238,651 | 1 | 1.000 |
| MODIS, part of a swath | 353,576 | 299 | 1.53 |
| VIIRS, part of a swath | 751,493 | 0 | 1.64 |

## Geometry

Clipping the polygon against each cell costs the same for interior cells as for those on a side. The rasterizer instead adds each side's signed
area to an array of differences, as font renderers do, so an interior cell costs one addition. In floating point that running sum would depend on where
the block begins, and so on the strategy. The differences are therefore integers.

Areas in square degrees would weight a pixel at 80° six times too much in a large cell. Rows are mapped to the sine of the latitude, which makes planar areas spherical.

Float32 coordinates put the edges of a 0.01° grid up to 0.15% of a cell off. `count` and `max` would see the neighbours, and slivers would fill masked
pixels. Dropping small overlaps loses part of each sum; moving every corner that is near an edge distorts swaths. Only a side with both ends near one
edge is moved. Against Shapely, TROPOMI's and synthetic footprints agree to 1e-6 of the largest value, and those around a pole to 5e-3, where Shapely's sides are
straight on a polar map.

At a map's cut, the outside vertices were first clamped onto it. On the curved edge of a sinusoidal map that left slivers, and a footprint's fractions added up
to 1.00005. The outline is now clipped.

### Self-intersecting outlines

Near the antipode of EPSG:6931, 533 readings summed to 533.83. The straight pieces of a stretched outline intersect, and the rasterizer dropped the
inverted lobe but divided by the signed area. A reading is now a point, on any grid, if such lobes exceed 1e-7 of its area. Testing for intersecting
sides alone was rejected: valid rings have coincident sides at the cut and around a pole. The measurement is quadratic in the sides, so a linear test
skips it if all triangles between a side and the ring's mean have one orientation. The figures under Speed predate this test.

## Pruning

`Grid` widens every `Bounds` by the dataset's greatest radius, which the query's record has with its other statistics. The catalog, the planner and the scan all prune
through it. A radius per section would be tighter, but needs a new catalog format. The price: one coarse tile widens the margin of the whole dataset.

On a projected grid that margin is not enough. Near the antipode of EASE-Grid 2.0 North, a straight piece of 1° cuts 485 m into the map, and a
footprint around the antipode encloses the whole grid. A footprint that the map stretches over 2.5 times is therefore confined to the cells that its own
bounds can reach, which every chunk's bounds include.

## Memory

One chunk of a 0.25° grid covers 10 million cells of 0.01°, or 320 MB of accumulator, and a contribution is applied whole. Tasks could only be cut between chunks.
They are now also cut by slices: several tasks have the same chunks and disjoint slices. Coverage is per task and slice already, so recovery is
unchanged. Costs:

- A chunk is read and its outlines traced once per such task. With budgets of 256 MiB, a TROPOMI orbit on a global 0.02° grid scanned 11 times its readings, in 20 passes.
- The scan skips blocks that the task is not bound to, so it cannot also assert that bounds exclude no reading. Tests check that instead.

The driver's estimate of a plan's size divided all readings of the listed sections by a task's, which can now be 1. It refused a box of 0.1° in a global tile
for a plan of 1.7 GB that has 48 tasks, and now counts only selected readings.

Percentiles cannot be combined, and the number of overlaps is only estimated. A task counts its outgoing rows, and fails the query at the size of its buffer pool.

## Speed

CPU time on one core of an overloaded AMD EPYC (the slower of two runs, each the best of 7; the other took 60 to 90% of it), for a mean of the 0.25° OISST grid; 691,150 of its readings have a value:

| Step | Time |
|---|---|
| Decoding, tracing and locating | 210 ns a selected reading |
| Rasterizing at 0.01° | 9 ns an overlap |
| Accumulating | 12 ns an overlap |

All of it is scalar; `StrictMath.sin` is a sixth of the profile. A point costs about 3 ns, so this is far from the hardware's limit. Not tried: vector kernels for
four-cornered outlines, and rejecting a reading by its centre before tracing it.
