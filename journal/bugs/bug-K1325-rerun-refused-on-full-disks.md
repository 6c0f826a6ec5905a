# K1325: with full disks, a rerun of stored files failed with `disk_full`

- **Found by** an independent tester (a model), on disks that 0.6.0 had filled.
- **How it showed.** Every file of a rerun failed, although nothing had to be written. A client whose acknowledgement was lost could not learn that its tile was stored.
- **Cause.** `POST .../uploads` checked the free space before any tile was known.
- **Fix.** That check ignores full disks. The placement acknowledges a stored tile, and refuses a new one as before.
- **Cost.** A new file is read and sent to a compute node before it gets `disk_full`.
- **Test.** `FullDiskRestoreTest.storedTileIsAcknowledgedWhileEveryDiskIsFull` fails without the fix.
