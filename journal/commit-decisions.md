# The leader decides on a commit, and the log holds the outcome

## Problem

Up to 4cb9b28 the log held each request, rejected ones too, and the state machine judged duplicates, sources and units at every replay. Any
stricter rule could drop an acknowledged tile at an upgrade, and any looser one could add a rejected tile and shift every later version.
The code showed it: rules had moved to the leader one by one (`checkNewCommit`, `ReorderedCopyCheck`), each with its own wait for running
commits, and the leader forged `keep_both` to get past the state machine. K464 and K507 came from that.

## Options

None was measured against another; they differ in correctness.

| Option | Verdict |
|---|---|
| A rule version in each entry | Every version of the rules stays in the code for ever |
| One decision at a time | A Raft round trip per tile: about 500 tiles a second at the measured 2 ms |
| Log the dataset's version, and reject at replay if it has changed | The same, as retries |
| Decide on a speculative state with the commits in flight | Needs a second copy of each index, or undo |
| Wait only for the commits in flight that can matter (chosen) | One pairwise predicate, `CommitDependencies` |

## Design

`CommitPolicy` reads the applied state, and returns an `AddTile` with the blobs that it ends. `TileCommitter` first waits for each submitted command
with the same tile id, possibly the same readings, or other units or sources. That suffices because a command applies only in its own term, and a new
leader has applied all earlier ones. Deletions do not wait: they only remove constraints, and the replay checks that the ended tiles are still live.
If one is not, the leader decides again. A rejection is not logged, and is confirmed by a read barrier.

`ReleasedCommands` replays the old entries. It shares `Units`, `Sources` and the indexes with the new rules, since a frozen copy would be a
thousand lines. `ReleasedLogTest` pins them instead: 48,000 pseudorandom entries, of which 18,590 take a version, with a digest from the code of 4cb9b28.

Since K843, possible duplicates are [ordered as pending uploads](pending-uploads.md) instead, and only two replacements still wait for each other's entries.

## Queries have the same trap

`AcceptQuery` is judged at replay too, so making a query of mixed legacy units invalid there would have dropped accepted queries and their
results. Only the leader's `createSpec` has that check. A snapshot of d6359ce has empty units both for tiles without units and for tiles that differ,
so such a query is `unavailable` until the leader has read the tiles' indexes. A log shows the difference, so a catalog from one does not wait for unitless tiles.
Snapshots from before the second of two differing tiles are refused too, since legacy tiles have no history of units.

## What nearly went wrong

The simulation checked durability at each `commit_tile` entry. With the new command it would have checked nothing, and passed.
