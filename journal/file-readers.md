# Parsing NetCDF, HDF5 and TIFF directly

## Problem

Ingest must never misread a file silently, and must read a 2.9 MB granule (8 columns of 512 x 512, deflate and shuffle) in a small
part of the 70 ms of one core that each of 4,476 granules gets if 16 cores are to ingest them in 20 s.

## Options

**NetCDF-Java (`cdm` 4.5.5)**, the only version available, was not tried again: an earlier survey found that it skips szip
variables without an error, fails on zstd and CDF-5, and inflates at 64 MB/s.

**jhdf 0.13.0 for metadata and raw chunks, with our own inflater,** was the plan. Reading its source ended it: the extensible
array index stops at the first unwritten chunk, array positions are derived from the current shape instead of the maximum shape, a
heap may hold only one huge attribute, and every raw chunk is a separate `mmap`. The fixture `layouts_v110.h5`, written by h5py,
confirmed this:

| Dataset | jhdf |
|---|---|
| `unlimited_rows`, `unlimited_columns` | 116 and 136 of 143 values wrong, **no error** |
| `skipped_filter` (a chunk's filter mask is set) | 142 of 143 values wrong, **no error** |
| `growable`, the three `sparse_` datasets | Exception |
| Two attributes above 4 KB on one dataset | Exception, for all its attributes |
| `unlimited_both`, `implicit` | Right |

Wrong positions come from the index, so raw chunk access would inherit them.

**Our own parsers** were chosen. The read-only subset of HDF5 that holds numeric arrays is small, and classic NetCDF is one class.
For TIFF, the survey found that Apache SIS lacks the floating-point predictor and zstd, and `mil.nga:tiff` lacks BigTIFF; a TIFF
directory and LZW are less code than joining the two. Deflate, zstd and LZMA come from libraries.

## Speed

CPU milliseconds per granule, three rounds over 100 granules after warm-up, on one core of a shared AMD EPYC at a load of about 30.

| Step | Option | ms |
|---|---|---|
| Inflate | `java.util.zip.Inflater` | 10.9 to 11.8 |
| | libdeflate (`jlibdeflate`) | 4.4 to 5.1 |
| Unshuffle | A byte at a time, plane by plane | 3.7 to 4.1 |
| | 8 elements at a time, transposed in 64-bit registers | 0.66 to 0.67 |
| Whole file | jhdf, `getDataFlat` | 20.6 to 30.5 |
| | This reader | 8.6 to 10.1 (7.5 at a load of 7) |

libdeflate gains about 6.5 ms by itself and the register transposition about 3.2 ms. Inflating is the roofline, and is half of the
total; the rest is the unshuffle, reading the file, allocating 5.2 MB of arrays and copying into them. The Vector API was not tried,
since it could save at most 0.66 ms. The JDK's inflater remains as the fallback where the native library does not load.
Columns are passed to the encoder with strides, so transposed, repeated and multi-band variables are not copied.

A 32 x 32 granule takes 0.25 ms warm, and 1.4 ms on average over a process's first 2,000 files.

## How the parsers were checked

| Check | Result |
|---|---|
| 993 random NetCDF files (all 5 formats; 18 coordinate layouts; random chunks, filters, byte order, packing, units and partial writes) against a netCDF4 and NumPy decoder | 1 difference, a bug: a uint64 bound above 2^63 was compared as signed |
| 500 random GeoTIFFs against rasterio | No difference |
| h5py files with 52,500 chunks per index, 2.7 MB of attributes on a dataset, 3,000 links and 24 szip variants | No difference |
| About 30,000 fixtures with 1 to 3 changed bytes, in a 300 MB heap | No failure other than a named refusal, once the loop in `map-projections.md` was avoided |

An earlier run of 595 NetCDF files had 56 differences, in three kinds that were then excluded from the generator. The Python decoder
keeps half milliseconds from a fractional epoch, and uses float64 for big-endian float32 because the dtypes compare unequal; we
follow the stated rules. And for a partly written variable with an unlimited dimension that is not its first, netCDF-C returned
arbitrary values, such as 1.4e-310, where we return missing. `python/tests/test_decoding_rules.py` tests all three against the rules.
