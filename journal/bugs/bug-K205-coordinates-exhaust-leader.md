# K205: a result's coordinates exhaust a small leader's heap

- **Found by** `test_burst_of_queries` in `tests/operations/test_limits.py`, in one of five runs.
- **How it showed.** Queries of 4,000,000 columns or rows ended a leader of 128 MiB with `OutOfMemoryError`. In a rerun, the client's retry
  ended the next leader too. The default of 2 GiB was not affected in any run.
- **Cause.** The leader builds the coordinate arrays, 32 MB here, for each request of `/metadata`. It copies them several times to answer a
  follower, and charges the response only then. Both heap dumps showed the failure in `Forwarder.encodeResponse`.
- **Fix.** A query is refused if its coordinates, at 8 bytes per column, row, time step and bin, exceed 1/32 of the leader's heap. Two threads
  build such responses, so their copies take about a third of the heap at most.
- **Cost.** None with the default heap, where the limit of 64 MiB exceeds the coordinates of any valid query. A leader of 128 MiB refuses
  more than 524,288 coordinate values. A query that an earlier release or a leader with a larger heap accepted is not checked.
- **Tests.** `QueryRecordLimitTest.coordinatesAreRefusedBeyondTheirShareOfTheHeap`, `test_coordinates_at_the_heap_share`.

## Retest

An independent tester (a model): On c59ad42c, the fix held for the refusal and 150 requests for metadata.
