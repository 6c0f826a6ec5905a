# K274: replacing a tile with a file of another level skipped the duplicate check

- **Found by** an independent tester (a model), on c391550f.
- **How it showed.** Files of the heights 2 and 10 were ingested. The first was written again with the height 10, and `--replace` accepted it, so
  `height == 10` counted 200 readings instead of 100.
- **Cause.** `DuplicateRules` took every tile beside the replaced one for a duplicate that the user had chosen to keep.
- **Fix.** That holds only if the replaced tile had the file's level, member and platform. The level of an earlier release's tile is read first.
  A commit states this rule, so earlier log entries replay as they were applied.
- **Cost.** `raft/log-identity` has version 3 and the protocol version 4, so that no earlier build replays new entries by the old rule
  ([K232](bug-K232-earlier-build-replays-upgraded-log.md)). To swap the levels of two files, delete one tile first, or pass `--keep-both`. Replacing an earlier release's tile reads the positions
  of the earlier tiles at its other levels, and needs `--keep-both` if one of them is lost.
- **Tests.** In `MixedTilesTest`: `replacementWithTheLevelOfAnotherTileIsAConflict`, `replacementWithTheMemberOfAnotherTileIsAConflict` and
  `levelOfAReplacedTileWithoutCoordinateHashesIsRead`.

## Retest

An independent tester (a model): On bf38bb59, the fix held on clusters of c391550f and d6359ce, and in 150 concurrent replacements under 11 kills and pauses. c391550f refused the upgraded log. K350 remained.
