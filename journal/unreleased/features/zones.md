# Zones and stations

A series for 200 polygons took 200 queries with masks. The goal was one pass, in at most 1.5 times the time of a gridded mean, and boundary files of 50,000 zones and
5 million vertices. The first is met, the second is missed, and the third is met.

## Zones as a grid

Zones are a grid of one row, so blocks, slices, merging, recovery and kept states do not change. The features' order has no locality, so every task reaches every block of
its layers; 50,000 means are one block. A reading can be in several zones. The scan then passes a page to the accumulators in rounds, each with one further zone per reading.

## The index

| Option | Outcome |
|---|---|
| A point-in-polygon test per reading | An earlier attempt: 4.6 times a gridded mean |
| JTS | Not built. Its point-in-area test has the boundary as a third class, where masks give each edge to one side, and `isValid` would refuse self-intersecting rings that the even-odd rule decides |
| The index of masks | Not built. It keeps an object per edge, 56 bytes with its reference, and answers only yes or no |
| **A raster over one array of vertices** | Each cell has its covering zones and the edges near it. The exact test is that of masks |

The raster classifies whole chunks first: one inside a zone needs no coordinates, and one outside all is skipped. The memory must be known when the query is admitted, before any index
exists. So the limits on cells, entries and lists of covers follow from the vertex and zone counts, and the builder halves the raster until it fits them.

A mean of 252 million swath readings on 4 cores of a loaded machine, in CPU-seconds of all nodes (`benchmarks/grouped_queries.py`). The rows are from different runs, so each has its own grid.

| Step | Grid of 1° | 200 zones | 50,000 zones |
|---|---|---|---|
| A raster of 2^18 cells; each edge's shape is looked up | 1.80 | 5.88 | 27.3 |
| Up to 2^19 cells; entries mark the end of a shape; the cells are computed in vectors | 1.90 | 4.73 | 26.0 |
| The readings of one vector and cell are tested together | 1.61 | 3.66 | 16.8 |

The wrong guess was that 30% of the chunks would meet a border. Going by the bytes it is over half. Those need exact coordinates: 595 MB are read against 301,
and decoding them took a quarter of the compute node's time in the second row. A grid reads only the buckets of exact coordinates that its edges cut, but a slanted edge cuts all of a chunk's.
Reaching 1.5 would need exact coordinates that can be decoded for single readings.

## Large geometry

| Option | Outcome |
|---|---|
| A higher limit on a query's text | Not built: the text is in the replicated log, in the leader's heap and in every session's first message |
| A new kind of blob | Not built: it needs its own records, placement, repair, collection and backup |
| **A tile of the dataset `kelvin.zones`** | All of those exist. Each compute node asks the leader for the replicas, reads the tile, and checks its hash |

The leader never reads the geometry. The query carries what it needs: the labels, the size, and up to 64 boxes that select tiles. A compute node derives the boxes
again, so an edited reference cannot drop tiles. The price is that the labels must fit in 1 MiB, that uploads need the role `ingest`, and that each query builds its index again.

## Replacing a CSV file

An output replaces only an unchanged earlier output, which other formats prove with a trailer. In a CSV file, pandas would read a trailer as a row, and a sidecar
would clutter the directory. The checksum is therefore an extended attribute. Without it, the file is protected like any other file of the user.
