# K108: uploads with large indexes exhausted the relay's heap

- **Found by** an independent tester (a model); case `limits/06`.
- **How it showed.** 24 concurrent uploads that declared indexes of 16 MiB ended a compute node.
- **Cause.** An upload was charged 512 KiB, whatever its index. The validator collected the index in a doubling buffer, and copied it; the column table was
  copied again.
- **Fix.** The uploader reads the header, and an upload with an index of over 32 KiB waits again for twice that size, holding nothing meanwhile. The index
  is allocated once, at its size. A node refuses an index of over a quarter of its `node.memory`, so nodes from 64 MiB take every legal one.
- **Failed attempt.** Reading the header before any wait made each of up to 1,024 waiting uploads hold a further network buffer.
- **Cost.** Uploads with indexes of several MiB run one at a time on a node.
- **Tests.** `TileUploadTest.largeIndexHoldsTheBudgetUntilItsSilentClientIsDropped` and `refusesAnIndexThatCanNeverFit`.
- **Rerun.** The case passes. Its script sends the bodies in lockstep, and so meets the backpressure that it allows for.

## Retest

An independent tester (a model): On 25a9bd1, the fix held for 192 uploads with large indexes and 8 wide ingests on a node of 64 MiB.
