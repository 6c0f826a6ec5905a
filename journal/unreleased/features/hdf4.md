# Reading HDF4 and HDF-EOS2

## Problem

MODIS is distributed as HDF4, which ingest refused. Converting it with GDAL loses the time and the swaths' dimension maps, and leaves a scale whose
equation is unknown. The samples were 137 files from public repositories: 18 of MODIS (MOD04, MOD05, MYD09, MOD09GA, MOD10A2, MOD11A1, MCD12Q1, MOD13, MOD15A2),
and the test files of OPeNDAP's server.

## The container

| Option | Result |
|---|---|
| NetCDF-Java `cdm` 4.5.5, the only version available | It read every MODIS sample. It threw `NullPointerException` on both files with merged fields, `ClassCastException` on 7 files whose fill value has another type, and inflated run-length data as deflate. It is 4.2 MB, and needs four more libraries |
| The HDF Group's Java wrapper | It needs native libraries on the user's host; not tried |
| A parser of our own | Chosen: about 750 lines. It shares the range checks, libdeflate and the copying of chunks with HDF5 |

szip is refused although HDF5's decoder exists: conda-forge's HDF4 cannot write it, so it could not be tested.

Wrong guesses, each found by a sample: the first block of a linked element may be empty (MYD09); the attribute of merged fields is `Field Offsets`; and a grid can store its own
`Latitude`, which made four candidate pairs with the computed one until the stored pair got precedence, as it has beside a CF grid mapping.

## Scaling

HDF4 defines `scale * (stored - offset)`. MOD11A1's emissivity (0.002, 0.49) uses CF's equation, and MOD13's and MOD09's factor 10000 divides, while MOD09GA's `Range`
has a factor of 25 that multiplies. The rules for converted files judge an offset by its size, which is a guess; in an HDF4 file the product is known, so a table decides, and an
unknown product is refused. No Level 1B, MOD16 or CloudSat file was available: their equations are tested only on generated files, or for CloudSat not at all.

## Dimension maps

MYD09 stores positions at 1 km. Every fifth, as MOD05 has them, was interpolated back in NumPy and compared with the stored ones (2.7 million pixels, in metres):

| Along the track | Across | Median | 99% | 99.9% | Maximum |
|---|---|---|---|---|---|
| Linear across scans, as HDF-EOS defines it | Linear | 25 | 3,365 | 4,066 | 4,653 |
| Linear within each scan | Linear | 5 | 169 | 921 | 2,330 |
| The same | Quadratic | 3 | 122 | 526 | 3,254 |
| The same | Cubic | 2 | 124 | 635 | 7,791 |

Respecting the scans gains a factor of 20 at the 99th percentile. Higher degrees gain little and have worse maxima, so the interpolation is linear.

## Grids

`GDij2ll` of the HDF-EOS library does not flip a grid for `GridOrigin`, and neither does GDAL. For `PixelRegistration=HDFE_CORNER` the library gives a corner and GDAL the centre; the
cell is the same, and a query bins cells, so the centre is used. GDAL 3.12 places the polar stereographic sample thousands of kilometres away, so the tests use PROJ for that projection.

## Checks

`tests/parsers/run` compared every stored value of 10 MODIS files with pyhdf, and their grids' positions with GDAL, without a difference. Of 40 other files, 3 were refused, 2 failed in the comparison itself, and it reported
four as different: the polar grid above, and three in which the comparison itself confuses two datasets of one name, stored positions, or merged and unwritten fields.
