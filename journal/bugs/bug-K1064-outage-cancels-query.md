# K1064: clients cancelled a query, or released its result, after an outage

- **Found by** the project's own review of its code and documents.
- **How it showed.** Python's `Client.query` released its result on any exception. `kelvin query` kept a finished result ([K855](bug-K855-retry-timeout-ends-download.md)), but tried to cancel a running query once the coordinators had been away for its retry timeout.
- **Cause.** Neither told the query's own failure from the cluster's absence.
- **Fix.** After `unavailable`, `timeout` or `not_leader` that is not the query's error, both keep the query and name it: the command prints how to download it, and Python's error has `query_id`.
- **Cost.** Such a query runs to its end, and its result stays until it expires.
- **Tests.** `ResultDownloaderTest.onlyTheQuerysOwnFailureIsFinal`, `test_query_is_kept_only_after_an_outage`. On a real cluster, Python fetched the whole result after its only compute node had returned.
