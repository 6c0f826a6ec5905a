# K78: A file that was still being written was acknowledged

- **Found by.** An independent tester (a model).
- **How it showed.** A GeoTIFF in mid-write gave 524,288 zeros, and a NetCDF-4 file half its readings. A NetCDF-3 file whose writer was
  killed after 9,000 records gave the 1,000 of its last `sync`.
- **Cause.** Blocks that GDAL had not yet listed looked sparse, HDF5's consistency flags were ignored, and so was data after NetCDF-3's last
  counted record.
- **Fix.** Ingest refuses a set HDF5 write flag, a TIFF without blocks or with unlisted trailing bytes, a NetCDF-3 file with data after the
  records that its header counts, a file that changes while it is read and, on Linux, one that a local process is writing. HDF5 1.6 leaves the
  flags at 3 for ever, so that value is accepted.
- **What no reader can fix.** Closing a NetCDF-3 file writes nothing but its buffers, its length and the record count. The fixture
  `unclosed_classic.nc`, copied while its writer had one of two values still to write, has the same bytes as `closed_classic.nc`, a finished file
  with a missing value. To refuse one is to refuse the other, and every file with a missing value. The unwritten values are missing, or zeros in
  no-fill mode; the rerun over the finished file is a `conflict`, which `--replace` resolves.
- **Cost.** An entirely empty sparse GeoTIFF, an HDF5 file that was never closed, and a NetCDF-3 file with other bytes than zeros after its
  records need `--assume-complete`. A command lists the open descriptors in /proc once, and again for a file that has just changed.
- **Tests.** `UnfinishedFilesTest`; `readsPartlyWrittenFileLikeFinishedFileWithSameBytes` compares the two fixtures.
- **Rerun.** `unfinished_geotiff` and `unfinished_netcdf4` pass, and the killed writer's file is refused.

## Retest

An independent tester (a model): On 4d34641, NetCDF-3 and NetCDF-4 files were refused while a writer had them open, and accepted beside a reader. On 984accf, sparse and edited GeoTIFFs kept their acknowledgements, except for entirely empty ones, as documented.

An independent tester (a model): On 25a9bd1, the fix held for 3 formats, each with an open and a killed writer.
