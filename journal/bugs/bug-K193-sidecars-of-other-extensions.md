# K193: equal GeoTIFFs with other world files were left out unless named `.tif`

- **Found by** an independent tester (a model), in the retest of [K181](bug-K181-equal-bytes-other-sidecar-skipped.md).
- **How it showed.** Of two equal images named `.gtiff`, `.btf` or without an extension, one was ingested, with exit status 0.
- **Cause.** Sidecars were compared by the file's extension, but read by its content.
- **Fix.** Both use the TIFF signature.
- **Cost.** One more read of four bytes for a file that has a link or copy among the inputs.
- **Test.** `InputFilesTest.keepsLinksAndCopiesWhoseSidecarsDiffer`.
- **Rerun.** The tester's script shows no wrong value.

## Retest

An independent tester (a model): On ea037afc, the fix held for 10 cases of links.
