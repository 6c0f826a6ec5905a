# K215: a node with a slow link did not relay, even if no other could

- **Found by** an independent tester (a model), as a regression of the fix of [K15](bug-K15-sick-nodes.md).
- **How it showed.** One of two compute nodes counted as slow, and the other had a full disk or was cut off from the client. Ingests failed after
  60 s, and in the second case so did downloads. One ingest can make a healthy link count as slow by saturating it.
- **Cause.** The leader removed degraded nodes from the relays before it checked the others' disks, and it cannot know which nodes a client reaches.
- **Fix.** Degraded nodes are a last resort. Their download URLs follow those of the other relays. Their upload URLs are in `fallback_urls`, which the
  client uses while all `urls` have failed within 20 s, or in `urls` if no other node has space.
- **Cost.** The reply of `POST /v1/datasets/NAME/uploads` has a new field. A slow node also gets uploads while all others refuse them as busy.
- **Limits.** A slice has at most three URLs, so a degraded node is not listed after three healthy ones. A saturated link still counts as slow.
- **Tests.** `HttpApiTest.nodeWithASlowLinkIsTheLastResortForUploads` and `nodeWithASlowLinkIsTheLastResortForDownloads`, and
  `KelvinClientTest.uploadUsesAFallbackUrlOnlyAfterTheOthersFail`. In the tester's script, the ingest took 1 s beside the full disk, and 6 s
  beside the unreachable node.

## Retest

An independent tester (a model): On bdb5c62f, the fix held for a slow link beside a full disk or a cut from the client: 8 ingests and 8 exact queries.
