# K853: some of a compute node's memory is uncharged (open)

- **Found by** the project's own review of its code and documents.
- **How it shows.** No exit has been observed.
- **Cause.** A read of buckets can exceed its reservation fourfold, and a driver that waits for its plan's memory holds the query's text without a charge.
- **Proposed fix.** Charge both before they are allocated.
- **Test.** `ReplicaReaderTest.bucketsStayWithinTheirReservation` is expected to fail. The text has none, and no workload is known that exceeds the margins of the heap or of direct memory.
