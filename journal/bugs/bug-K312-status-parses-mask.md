# K312: status requests for a query with a large mask stall the leader

- **Found by** a developer (a model), from a lead.
- **How it showed.** 400 requests, 200 at a time, ask for the status of a query of 1 MB. `GET /v1/datasets` meanwhile takes up to 58 s.
- **Cause.** Each response parsed the query's text and wrote it again, on the event loop. `TileSelector` parsed the mask's JSON there too, twice per selection,
  and the slice map parsed the whole query on a worker.
- **Fix.** The status copies the stored text. The other two skip the members that they do not need, with `Json.parseMembers`.
- **Failed attempts.** None.
- **Cost.** `query` in a status has the whitespace and the spelling of numbers that were submitted.
- **Tests.** `HttpApiTest.statusContainsTheQueryTextWithoutParsingIt`, `JsonTest.parseMembersSkipsOnlyTheOtherTopLevelMembers`.
- **Rerun.** One run each, with coordinators of 128 MiB on a busy shared host:

| 400 requests | Duration before, s | After | Slowest other request before, s | After |
|---|---|---|---|---|
| Status, at the leader | 60.2 | 2.6 | 30.6 | 0.15 |
| Status, at a follower | 61.2 | 3.6 | 57.9 | 1.28 |
| Slice map | 22.0 | 3.0 | 0.25 | 0.10 |

## Retest

An independent tester (a model): On 11c081f0, the fix held for 14 unusual texts through HTTP, Python and `--json`, and for 1,200 status requests of 1 MB.
