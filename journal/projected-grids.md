# Projected grids

## Problem

A polar map had to be rebinned from a grid in degrees. From 0.25° to the 25 km EASE-Grid, that left 781 of 12,082 cells empty. Projecting
each reading needs the same bits on every node, cells that agree with PROJ's, pruning that never loses a reading, and speed.

## The forward projections

Ingest had the definitions (the EPSG table, PROJ strings, parameters) and Proj4J's inverses. The definitions moved to `core.crs`, and both use
them. Proj4J's forward projections do not qualify: they call `Math`, whose results may differ between machines and compiler tiers.

| Option, ns per position on one core of a loaded AMD EPYC | EASE north | Polar stereographic | UTM |
|---|---|---|---|
| Proj4J | 79 | 82 | 279 |
| Closed forms with `StrictMath` | Not built: one sine takes 16 | | |
| Polynomials in array loops | 2.9 | 3.4 | 22 |
| The same, with one loop per term of UTM's series (chosen) | | | 12 |

Each smooth function of the latitude or longitude is written once, as a closed form in `StrictMath`, and interpolated by a polynomial of
degree 23 when the query is parsed. The loops are plain Java, which C2 vectorizes, so there is no second, scalar copy to keep equal.
They use no fused multiply-add, which is emulated slowly on machines that lack it. Mercator and the conformal cone still call
`StrictMath.log` and `exp`. A test compares a hash of the positions in the interpreter, C1, C2 and C2 with 128-bit vectors.

The pole and the meridians 0, 90, 180 and 270 are cell edges of every EASE-Grid, and gridded products have readings exactly there. Rounding
errors would scatter them over both sides.

| Rule at edges | Result |
|---|---|
| Round positions to 2^-14 m | Right only for edges that are multiples of that step. On the global 9 km EASE-Grid, whose edges are not, -180° was rounded to just outside the extent and dropped |
| Add 2^-14 m before the division (chosen) | Right for any edge. By itself it would push +180° and the north pole of a global map over the upper edge, so the cut always maps to the western edge, and the last row includes that pole |

### The node was 5 times slower than the microbenchmark

In a compute node the polynomials took about 15 ns. Worker CPU time for 49 million readings:

| Change | Seconds |
|---|---|
| None | 1.4 to 1.7 |
| Guess: the Horner method exceeds the node's `FreqInlineSize` of 100 bytes; split it (kept) | 1.5 to 1.6 |
| Guess: inlining the loops into their caller prevents vectorization; forbid it with directives (removed) | 1.6 |
| A separate loop for fewer than 32 inputs | 0.8 to 0.9 |

Pruning had evaluated single positions through the same loops before any page arrived. C2 does not unroll, and so does not vectorize, a loop
whose profiled trip count is low. The same data on an unaligned grid in degrees takes 0.5 s.

Against pyresample's bucket resampler on the same 4 cores, the four grids of `benchmarks/projected_grids.py` were 4.7 to 7.8 times as fast before
these changes (3.9 to 6.2 in CPU time, at a load of 48 to 68 on 32 cores), and 7.2 to 10.1 after them (6.3 to 9.9, at a load of 15 to 17). The first query
of a new cluster is not in those figures; in other runs, at the higher load, it took 2.5 to 3.7 s.

## Pruning

Projecting a box's corners, or samples of its sides, misses the extremes of curved sides. Each projection instead gives an envelope by interval
arithmetic, widened by 2 m. Three cases needed more, because their envelopes contain the whole grid:

- A ring of latitude, such as a section at the opposite pole. Bounds are split into sectors of 15°, and each is tested alone.
- UTM on the far side of the equator, where y jumps by 40,000 km. Bounds are split at the equator.
- The antipode of an oblique azimuthal map. Its distance from the origin is tested too.

A test took 0.7 to 3.7 µs under C1, which is all that a default coordinator has, and the catalog can test every tile on its event loop. A
lazily filled table of 5° boxes answers in 45 to 90 ns away from the grid's edge.

72,000 random pairs of grids and bounds, with 60 positions each and many on poles, cuts and antipodes, lose no position.

## Agreement with PROJ 9.9

Of its 5,434 current projected EPSG systems, 2,777 are accepted. At 8 positions in each one's area of use, all agree within 1 mm, and so does
the WKT of their results. Starting from WGS 84, PROJ shifts 438 of them (NAD83, POSGAR 2007, CR05) by up to 1.4 m; the others agree within 0.15 mm.
Refused are 1,671 with a datum shift, 905 that the table lacks, and 81 with other projections. A shift could not be made to agree within
a millimetre, because PROJ chooses among several by position and by the grids that are installed.

The comparison found:

- PROJ's transverse Mercator puts 87.2°E 3.6°S, 89° from its meridian, at x = -4,610 km, within an ordinary grid: the series diverges there.
  Kelvin clamps the spherical easting at 12,700 km, and limits extents to 10,000 km.
- PROJ reads `+proj=lcc +lat_1=45`, and a `+lat_ts` in the other hemisphere, differently as a system and as an operation. Such strings are refused.
- Filtering the test's points by a round trip through PROJ was wrong: its inverse Albers fails that for some valid points.

## Not done

Coarse coordinates would decide the cell of most readings on a 25 km grid. The stored residuals are bucketed by coordinate value, however, and
curved cell edges cut nearly every bucket, so whole coordinates are read.

The EPSG table has no axis order, so a result's WKT always puts the easting first. GDAL places such a result correctly, but for EPSG:3035,
whose northing comes first, pyproj's `to_epsg()` finds no match.
