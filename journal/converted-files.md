# Stale metadata in converted files

**Problem.** GDAL copies `scale_factor` and `time_coverage_start` whether or not they still describe the values. Ingest judged the values: fractions, the count of
distinct integers, the range of 16 bits. Two rounds of such rules left [K281](bugs/bug-K281-mosaic-stays-packed.md) and [K410](bugs/bug-K410-rioxarray-step.md) open,
since a packed and an unpacked mosaic can have the same bytes.

**Choice.** Such a file has two interpretations whatever its values, so it is refused until a layout names one. The value checks are deleted.

| Question | Rejected | Chosen |
|---|---|---|
| What a layout saves | The numbers, as `--scale` does: files that are packed one by one each have others | A mode, `--copied-scaling`. A saved `--scale` records the numbers that it overrode, and does not apply to a file with others |
| A file with both ambiguities | One refusal after the other | One refusal whose commands settle both |
| Which start is suspect | Only `time_coverage_start`: MERRA-2's series have `RangeBeginningDate` | Any start with a different end attribute, unless a product name has its date, as a MODIS composite's does |
| A rerun of `-unscale` output | `--scale band_1=1`, which changes the content hash | `ignore` gives the bytes and hash of 4cb9b28. Checked on a cluster that was upgraded from it |

**Cost.** `-unscale` output and composites that state their period, which were read correctly, need one command per dataset.

**What GDAL 3.12.2 keeps.** Its NetCDF output drops a band's scaling items, so a mosaic saved as NetCDF has no trace of them. It keeps a file's item as the global attribute
`GDAL_scale_factor`, which gets the same refusal.

**Other guesses in packing.** A band's own scale and offset were always CF's, although GDAL copies HDF4's unchanged from a converted MODIS file; they now take the same
path as in NetCDF. The rule for a floating-point range on scaled integers stays, since the contract states it. So do the rules for HDF4's offset
([packing conventions](packing-conventions.md)): they depend on attributes, not on values, and replacing them by a list of products would refuse repacked files that are read correctly.
