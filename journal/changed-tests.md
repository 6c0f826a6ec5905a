# Changed tests in `bdecc713..bb6377f7`

A second reader (a model), who wrote none of the changes, read every existing test, checker and harness that lost a line. [K47](bugs/bug-K47-loosened-tests.md) has an earlier range.
No limit, timeout or seed of an existing test changed. The verdicts come from reading; only the tightened tests were run, the simulation with compaction at the latest level and seeds 50 to 89.

| Change | Was the old one wrong? | Verdict |
|---|---|---|
| `LayoutChecker` permits the release of an input without a replica, for its ended tiles | Yes, since K1229 | Too weak; tightened. It trusted the catalog's replicas, and no check covered a copy that returns. The old rule now applies to each deletion of such a file while a disk has it intact. No seed is known to reach that deletion |
| `WriteLoad` counts the layouts of moves and purges as versions | Only from feature level 6, at which it had not run with compaction | Too weak; tightened. It accepted a layout from any `Expire` at any level. It now needs level 6, and a purged tile |
| `lose_power_during_compaction`, `deletion_log.py`: the second power loss waits for a released input | Yes: an abandoned segment's deletion could trigger it | Stricter. The trigger moves, within the same timeout and load. The kill also waits for a read of three logs |
| `testbed.py`: `uses_default_periods` skips the checks of surplus tile files | No | As strict for every existing job. Only the new job sets it, and its files outlast the run |
| `FakeNode` ends its heartbeats at a new incarnation, not at any change of its information | No | As strict: every earlier change was followed by a restart |
| `BlobIdsTest`: an old id is not collectable before the delay ends | Yes: it asserted K1264 | As strict. The id must still be collectable afterwards |
| `ReadQueueTest`: the expected failure calls `enqueueRead` | It showed K1023 | Tightened: the bound was the product's constant, and is now 4. `runRead` still runs every first step at once, by design; `OutageTest` checks that `LocateTiles` is queued |
| `StatedPackingTest`: two reads got `--fill nan` | Yes: they accepted K1210 | They left the old input unchecked; tightened. Both now assert its refusal |
| `ListingsTest`: `B8` no longer gets the scale of `nir`, and `nir` keeps its own beside `blue` | Yes: it asserted the pairing by index of K1200 | Tightened: it asserts which bands are unmatched, not only that one is |
| `test_statements.py`: the expected failure of K1107 is replaced | It accepted any refusal | Stricter: the same item, with the message and both sums |
| `ScreenedSearchTest`: the fake node answers the new test of simultaneity | No | As strict: the earlier tiles have no instrument |
| `LogIdentityTest` calls `restoreLog` | No | As strict: it replaces the same two calls |
| `UploadRelayTest`, `CrashSuspectsTest`, `SliceBudgetTest`, `FeatureLevelTest`, `VirtualGeoTiffTest` | No | Extracted helpers, with the same values and assertions |
| `test_replacements.py`, `CompactionTest` | No | An import and a comment |

## Promises

| Statement | Change |
|---|---|
| P5 | Its exception was "the known issues of memory", of which there were none. It is now the open K1244, so the text is narrower, and that bug is not fixed |
| "Ingest never ranks interpretations"; "once per `Idempotency-Key`" | Narrower: three fixed rules are named, and feature level 6 is required. Behaviour did not change ([statements 16 and 17](disagreements.md)) |
| The catalog's share of the default heap | It falls from 1,078 to 1,038 MiB (K1222), so a nearly full catalog can refuse tiles after an upgrade |
| Stalled drivers, the release of lost inputs | Pauses no longer fail a query. A release without successors deletes no file (K1229) |
| STAC items | More need `--scale` or `--fill` (K1200, K1210) |

## Feature levels and features

No catalog command's effect changed. `BlobIds.isDeletionDelayed`, the duplicate check and the catalog's capacity are read by the leader, not while a command is applied.
`passes_simultaneous` is a new field of a request at the existing level 7: a compute node of `bdecc713` ignores it, and can then exclude a reprocessed tile. No release has that level.
No command, flag, setting or endpoint was added to the product.
