# K209: readers of a lost slice block the relayed reads of all results

- **Found by** an independent tester (a model), on 25a9bd1.
- **How it showed.** While 70 requests waited for a slice's recomputation, a relayed read of another, intact result took 74 s.
- **Cause.** A request held one of the 64 permits of `ChunkRelay` while its compute node waited for the recomputation.
- **Fix.** Reads of a slice that the leader has marked as lost use 16 permits of their own. A read that is in flight when its slice is marked
  releases its permit within 250 ms, and is sent again under those; its first response is discarded.
- **Not covered.** Readers of different lost slices share the 16 permits. A read from a node that hangs holds its permit until the slice is marked or the call times out.
- **Cost.** Up to 80 chunks are in transit instead of 64, and up to 64 are read twice per loss.
- **Test.** `HttpApiTest.readersOfALostSliceDoNotDelayOtherResults`.
- **Rerun.** In the tester's script, the intact read took 0.03 s, and all 70 waiting requests succeeded.

## Retest

An independent tester (a model): The retest led to [K214](bug-K214-readers-hold-text-budget.md) and [K223](bug-K223-reads-resent-to-paused-node.md).
