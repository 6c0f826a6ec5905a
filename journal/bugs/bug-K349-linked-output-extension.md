# K349: an output that links to another extension was refused on the second run

- **Found by** an independent tester (a model), in the retest of [K323](bug-K323-dangling-output-link.md), whose fix exposed it.
- **How it showed.** With `latest.nc` linked to `result.nc.2026`, the second `--output latest.nc` was refused as no Kelvin result.
- **Cause.** The target's extension chose the checksum trailer to look for.
- **Fix.** The trailer of each format is tried.
- **Cost.** None.
- **Test.** `ExporterTest.anEditedFileIsNoExport`.

## Retest

An independent tester (a model): On dd03b451, the fix held for all four formats. Empty, short and edited files were refused and left unchanged.
