# K163: spilled sums exhaust memory mappings

- **Found by** an independent tester (a model).
- **How it showed.** 64 variances of values of very different magnitudes spilled so many tables that the node exceeded `vm.max_map_count` and exited.
- **Cause.** Each spilled `OverflowTable` had its own file and mapping.
- **Fix.** Tables of one size are slots of a shared file (`SpillSlab`). The files double in size up to 64 MiB, and each is unmapped with its last
  slot.
- **Cost.** Free slots take disk space until their file is empty.
- **Test.** `SpillSlabTest`.
- **Rerun.** The tester's query succeeds, with at most 359 mappings in the process.

## Retest

An independent tester (a model): On 25a9bd1, the fix held for 6 queries, with 3,600 exact values and at most 280 mappings.
