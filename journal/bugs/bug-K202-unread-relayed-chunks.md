# K202: one client's unread chunks made other users' reads fail

- **Found by** an independent tester (a model).
- **How it showed.** With 300 unread chunks of 1 MiB at a leader of 2 GiB, another user's xarray read got 503 on every endpoint. With the
  chunks at a follower, it failed there.
- **Cause.** Since K114, chunks pass through the coordinators. Their budget for unread responses (K11) refused whatever did not fit, which is
  the fault that K109 removed from compute nodes.
- **Fix.** A response beyond the budget waits in an unlinked temporary file in the data directory (`ResponseFiles`). A worker writes it. Once
  1/32 of the heap waits for the worker, the thread that made the response writes it, which slows their source down.
- **Rejected.** A budget per user would still fail the other readers that share a token. Closing slow downloads would fail readers on slow links.
- **Limits.** The files take at most half of the free disk space, since the Raft log is on that disk. Beyond that, or if the disk fails,
  responses get 503 as before.
- **Cost.** A write to the page cache and a file descriptor for each such response. The transport has no checksum for a payload in a file, so
  the response to a forwarded request now carries its own CRC32C, which is one more pass over its bytes on each side.
- **Tests.** `HttpApiTest.unreadChunksAtTheLeaderKeepOutNoOtherReader`, `ResponseBudgetTest`.
- **Rerun.** With 300 unread chunks at the leader, and then at a follower, all 12 xarray reads gave the right sum in 0.3 to 2.3 s. Before the
  fix, 8 of the 12 failed. The leader's peak memory was 931 MiB, against 912.

## Retest

An independent tester (a model): On 194b8e2d, with up to 3,500 unread chunks, 720 reads and 1,000 resumed connections gave the right bytes, also with TLS. With 3,500 TLS readers, a leader of 2 GiB had 2,879 MiB resident.
