# K47: loosened tests

- **Found by** an earlier independent check (a model).
- **How it shows.** `PlannerTest`, the restore test, `RedoChecker` and the parser comparison were once loosened without a second check.
- **Cause.** Each was changed after it had failed.
- **Fix.** An independent tester (a model), who wrote none of the changes, checked them, and every change to an existing test in
  `61d18a1..c430205`. A second one (a model) reread the changes and repeated the measurements. A verdict comes from reading the change, unless
  it gives a measurement.
- **Cost.** None for the product.
- **Test.** `PlannerTest`, `test_decoding_rules.py`, `test_mixed_tiles.py`.

## The four tests

| Change | Verdict |
|---|---|
| `PlannerTest` (a3aa471): at least 50 nodes became more than 8 | Too weak; tightened. The old bound fails: the plan has 25 nodes, predicted at 0.229 s against 0.240 s on 100 and 0.257 s on 200. The test now requires 25, that every larger candidate is predicted slower, and 50 for a costly expression |
| The restore test (846ce79): `cache: false` on the query after the restore | Already undone by 7b696e6. 629c02d then added an assertion |
| `RedoChecker` (62ba53d) ignores a report about a released partial | Sound. The holder has freed that partial, so the old rule recorded a location without the data. Only that query's partial id is exempt, and work on a finished slice still fails. The path that the commit stopped requiring is now required of every seed of a directed scenario |
| The parser comparison dropped three kinds of file | The reference decoder was wrong for them, but the exclusion had no replacement. `test_decoding_rules.py` now compares a fractional epoch, scaled big-endian float32 and a partly written variable with an inner unlimited dimension with the documented values. It passes |

## Changes in `61d18a1..c430205`

| Change | Verdict |
|---|---|
| `test_mixed_tiles.py`: a granule moved by 0.001° is ingested with `keep_both` | It left the default unchecked; tightened. The test now asserts the conflict first |
| `DirectedQueries.HALF_OF_MEMORY`: 144 became 120 | As strict. With 144, 3 of 10 seeds of one scenario never reach the failed spill that they wait for, and the other 33 tests pass. The size only provokes a path that every seed must still reach |
| `ShrinkingTransport` clears two new fields | As strict: directed scenarios keep the reservation of dense bytes that they had |
| `UnfinishedFilesTest`: two disabled tests removed | No assertion that ran is lost. The replacement shows that each unfinished file has the bytes of a finished one. K78 stays a known issue |
| `PlanMemoryTest.userWhoHoldsLeastGoesFirst`: 16 MiB became 15, with a first claim of 2 | As strict: the pool of 32 MiB is still full, and the later claim must still overtake. Grants are now delivered on the loop; their order is still compared exactly. `markUrgent` replaces `grantIfWaiting` with the same assertions |
| `GroupedNamesTest`: conflicts became new names | Changed behaviour. The exact names are asserted, and the ambiguous case is still a conflict |
| `CoordinateChoiceTest`, `MaskAndSidecarTest`: two guesses became refusals | Stricter: the refusal and the values under both choices are asserted |
| `MapEdgeTest`, `MixedTilesTest`, `SnapshotStatsTest`, `test_client.py` | Stricter: tests that were disabled or expected to fail must pass. `MapEdgeTest` has a tolerance of 2e-6 instead of 2e-5 |
| `compare_projections.py` classifies each point, not each file | Needed, since the shift now depends on the position. A file may mix published shifts, but each point must still be within 2 m of one, and `MapEdgeTest` fixes the choice at six points |
| `DataUrlsTest`, `TileUploadTest`, `ResultDownloadTest`, `FrameDecoderTest`, `NettyTransportTest` | As strict: the ticket's claims and the protocol version changed, and every refusal is still asserted |
| `test_other_readers.py`, `recompute_lost_slices` | Stricter: the old cases remain beside new ones. The expected failure is a new test, for K73 |
| `tests/faults/tiles.py` drops an upload's metadata | As before: the load uploads the bare tile. Its command-line writer sends metadata |
| `tests/known_bugs`: 8 scripts and 10 entries removed | They were expected failures of bugs recorded as fixed, so no passing assertion is lost |
| `InputFilesTest`, `DecompositionTest`, `RaftSafetyTest`, fixtures and simulated nodes | New arguments and visibility only |

## Retest

An independent tester (a model): Read the test changes of 2c852c8 and found them stricter.
