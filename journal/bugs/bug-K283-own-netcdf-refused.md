# K283: Ingest refused Kelvin's own NetCDF output as unfinished

- **Found by.** An independent tester (a model).
- **How it showed.** A result with time steps was refused, since "29 further bytes follow" its records.
- **Cause.** The check for uncounted records took the export's checksum trailer for one.
- **Fix.** `ClassicReader` accepts exactly that trailer after the last record. It does not verify the checksum, since an edited export is a valid input.
- **Cost.** None.
- **Test.** `UnfinishedFilesTest.acceptsOnlyExportChecksumAfterLastRecord`.
- **Rerun.** The tester's script exits 0.

## Retest

An independent tester (a model): On e23543c9, the script passed; nothing else was tried.
