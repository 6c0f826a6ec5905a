# Polygon masks

A mask may have 50,000 vertices, and must give the same answer for a reading whichever shortcut decides it.

The definition is a ray test with half-open edges. Each edge is ordered from south to north first, so two polygons that share it
compute the same crossing. Three levels keep most readings from that test:

1. A 512 x 512 raster marks every cell within 1e-9° of an edge, and classifies each run of other cells by one point.
2. A chunk whose box covers only inside or only outside cells is taken whole or skipped.
3. A reading in a marked cell tests the edges of its band of latitude. Bands are sized for about 4 entries per edge.

A jagged outline 80° across, on 0.25° cells; ns per reading of the chunks that are read, beyond decoding; best of 6 rounds:

| Vertices | Scan | Building the index |
|---|---|---|
| No mask | 0.6 | |
| 8 | 1.9 | 0.9 ms |
| 1,000 | 4.2 | 1.6 ms |
| 45,000 | 6.8 | 6.8 ms |

The raster lookup is scalar. A vector gather was not tried, since only chunks on the outline pay for it.

## The antimeridian

GeoJSON defines an edge from 170 to -170 as 340° long, while many hand-written polygons mean 20°. Either reading silently gives some
users the wrong area, so such an edge is an error that names the two unambiguous forms: longitudes past 180, or a split polygon.

## Tall edges

Every edge of 1,440 north-south strips is in every band of latitude, so a reading tested 2,880 edges. The bands are now a grid, whose axes are sized by how many
edges their boundaries cut.

A cell can omit the edges to its east only if their parity is constant in it, and it is not: it changes at each of their vertices. So each edge's term also counts
its ends that are south of the reading and east of the cell's centre. Those cancel around a ring, and make the term of a distant edge constant. The crossings
are computed as before, so the answers are the same.

Nanoseconds per random reading, at best, and milliseconds to build the index:

| Mask | Bands | Grid |
|---|---|---|
| 1,440 north-south strips | 3,896; 35 | 57; 55 |
| 1,440 east-west strips | 33; 1 | 52; 4 |
| 1,440 diagonal strips | 2,336; 44 | 292; 44 |
| A jagged outline of 45,000 vertices | 105; 8 | 56; 24 |
| A diagonal zigzag of 45,000 edges, each as tall as the box | 35,329; 649 | 43,571; 477 |

The last stays slow, because a finer grid would exceed the bound on the index's entries.
