# K1346: gaps in 2-D coordinates, and a rolled halo of one cell (open)

- **Found by** a developer (a model). It is the rest of [K1321](bug-K1321-footprints-beside-grid-gap.md) and [K1315](bug-K1315-halo-of-a-row-with-steps.md).
- **How it shows.** Of the columns 0, 1, 2, 12, 23 and 24 as 2-D coordinates, the footprint of the fourth is over 10 columns wide. A rolled row of 10 cells with a halo of one counts 11.
- **Cause.** `AxisGaps` applies only to latitude-longitude axes. Projected axes with gaps are uneven, and so get the rule for swaths. One repeated cell inside a row looks like two stations at one position.
- **Why it is open.** A projected raster's corners come from an affine transform, so uneven axes need corners per row and column; this was not attempted. Removing single repeated cells would drop readings of stations.
- **Tests.** `GridFootprintsTest.keepsRegularWidthBesideGapsOfSwath` and `TripolarFoldTest.removesRolledHaloOfOneCell`, expected to fail.
