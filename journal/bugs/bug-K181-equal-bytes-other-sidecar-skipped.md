# K181: A GeoTIFF with the bytes of another but other sidecars was left out

- **Found by.** An independent tester (a model).
- **How it showed.** 4 of 8 readings were ingested, with exit status 0.
- **Cause.** Copies and links were recognized by the image's bytes or inode alone.
- **Fix.** Their sidecars must be equal too. Otherwise a copy of the same name is a `conflict`, and a link is ingested. A symbolic link
  without sidecars stands for its target.
- **Cost.** Copies whose `.aux.xml` differ only in statistics are a `conflict` too.
- **Tests.** `InputFilesTest.keepsLinksAndCopiesWhoseSidecarsDiffer`.
- **Rerun.** The tester's script exits 0.

## Retest

An independent tester (a model): On 25a9bd1, the original case held; a variant is [K193](bug-K193-sidecars-of-other-extensions.md).
