# K5: an overwritten blob passes its checksums

- **Found by** an earlier independent check (a model).
- **How it showed.** After tile A's file was copied over tile B's, queries counted A twice. An overwritten slice pack gave a partial grid without an
  error.
- **Cause.** A node checked a file's header when it opened the file, and kept the descriptor. All other checksums are inside the content.
- **Fix.** A reader requests the header and the index as one range, and checks that the header names its blob; the index has the checksums of all
  other bytes. A whole pack's verified index is sent from memory. The header has not changed, so files of earlier releases are covered
  (unreleased/blob-identity.md).
- **Cost.** 36 more bytes per index read, and signed offsets in `ReadBlobsRequest`. A write that keeps a header and replaces what follows with another
  valid tile is found only by the scrub.
- **Tests.** `ReplicaReaderTest.rejectsTheIntactIndexOfAnotherTile`, `ResultDownloadTest.ignoresOpenFileThatAnotherPackHasOverwritten`, the
  simulation's fault `OVERWRITTEN_FILE`, and the scenario `overwrite_open_files`, which fails on d6359ce.
- **Case.** earlier/K5- passes.

## Retest

An independent tester (a model): On ee343f2, a returning node's files were overwritten with another tile, and blobs were damaged under load. Counts stayed exact, and the checked history had no violation.
