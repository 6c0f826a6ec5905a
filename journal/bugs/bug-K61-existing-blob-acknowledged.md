# K61: an upload is acknowledged if a blob of its id and length exists

- **Found by** an independent tester (a model).
- **How it showed.** After a restore had reused a blob id, a tile of over 1 MiB was stored nowhere, and its query returned another file's sum.
- **Cause.** The receiver reported an existing blob as complete for the first piece, but compared checksums only at the last. The writer took the
  first such reply.
- **Fix.** Only the piece with the checksum can complete an existing blob, after a whole read of it. The writer waits for every piece, and two
  checksums for one draft are a conflict.
- **Cost.** A resent blob is transferred in full.
- **Tests.** `BlobServiceTest.storedBlobOfTheSameLengthAcknowledgesOnlyItsOwnContents`. `assemblesShuffledAndDuplicatedPieces` expected the defect for
  a first piece, and now expects completion at the last.
- **Case.** clock-and-log/11 passed with this fix alone, while blob ids could still be reused.

## Retest

An independent tester (a model): Only read the change, on 665d2ec, and found no hole.

Another independent tester (a model): On 8d12971 the original case passed once: the second tile was stored under its own id, and its sum was right.
