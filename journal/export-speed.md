# Converting results

## Problem

Timing each output format showed that the conversion took longer than the query. It ran in one thread, and a GeoTIFF of one band
compressed its tiles one after another.

## Changes

Seconds for the whole command, one run each, with the cluster and the client on the same 8 vCPUs of a busy machine.

| Query | Output | Before | Windows in parallel | And the JVM options of a short command | As Zarr |
|---|---|---|---|---|---|
| 02, 26 million cells | `.nc` | 2.82 | 2.25 | 2.05 | 1.21 |
| | `.tif` | 5.88 | 2.41 | 2.26 | |
| | `.png` | 2.99 | 2.76 | 2.42 | |
| 04, 66 million counters | `.nc` | 2.86 | 1.96 | 2.19 | 0.75 |
| | `.tif` | 3.61 | 2.50 | 2.60 | |
| 12, 40,000 cells | `.nc` | 0.43 | 0.41 | 0.33 | 0.14 |

Up to 8 windows are read and converted at a time, and written in order, so the file does not depend on the threads' timing.

The guess that a conversion needs the optimizing compiler was wrong. With it, the NetCDF of query 02 took 0.73 s and 4.2 core-seconds; with
the first compiler alone (and huge pages, which did not help by themselves), 0.56 s and 2.2.

| Not kept | Why |
|---|---|
| libdeflate for GeoTIFF | Its library does not load from a temporary directory mounted `noexec`, so it would need a fallback |
| Sums in place of running means for a PNG's pixels, which the last column includes | Rounding would turn a constant field into noise that fills the colour scale |
| Converting while the result downloads | Not built. The chunks arrive in no order |

## After the correctness fixes

The [fixes](fix-costs.md) doubled the time of a NetCDF output. Most of that was one thread decoding each array to see whether a cell has the default
fill value. The writer now looks for that value as it converts, and writes the rare array that has it a second time. Elements also go through the buffers' bulk
operations, since C1 does not optimize `putFloat`. The two changes were not measured apart. The checksum and the sync are unchanged, and so are the files.

`Exporter.export` alone, with the command line's JVM options, on a machine with a load of about 60; two runs each:

| Result | Before: wall, CPU ms | After |
|---|---|---|
| Query 02 on 300 granules; 104 MB | 1,692, 2,920; 1,805, 2,860 | 761, 1,620; 756, 1,610 |
| Query 04 without readings; 265 MB | 1,395, 4,170; 1,484, 3,670 | 1,236, 2,680; 1,156, 2,640 |
