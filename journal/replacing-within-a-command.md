# Replacing within one command

## Problem

`--replace` must not end a tile whose own file is a source of the same command. Sources are ingested while they are listed, so that is unknown until the listing ends (K775).

## Options

They were compared by argument.

| Option | Verdict |
|---|---|
| List everything first | Holds every source in memory, and downloads every archive twice, also when nothing is superseded |
| Block the upload until the listing ends | The listing waits for a free upload thread, so the command would deadlock |
| Let the later name or the newer file win | A guess from a name, and a copy changes the time |
| **Set the source aside, and submit it again at the end** | Chosen. Only a source that would end another source's tile pays |

A command of local files, a single archive, or a list of under 128 entries has ended its listing before its first upload. A source with its tile's recorded location never waits.
A failed listing may hide the tile's file, so after one nothing is superseded.

## Members with one name

| Option | Verdict |
|---|---|
| Always put the archive's name in the id | Every stored member would be its own duplicate |
| Only if the command has the name twice | The id would depend on the command, and `--replace` with next month's archive alone would still end last month's tile |
| **Only if another archive's tile has the name, and the catalog finds no duplicate** | Chosen (K790). A revision in a renamed archive still replaces its tile |

The first version looked the name up once, and took archives of one name for one archive. A tester then lost three of four days with concurrent commands, with `1/download.zip` to
`4/download.zip`, and with URLs that differ in their query (K796). A member without a tile of its own is now sent without `replace`, so the catalog decides each race, and the last id has a hash of its location.

The shard is that of the plain name, so one machine sees all members of that name, in turn.

A member that is no duplicate is either the next period or a revision with a corrected time, and nothing in it tells which. With `--replace` that is now a conflict (K890). Only the catalog
knows the duplicates, and it answered only by committing, so uploads got `dry_run`. Adding the tile and deleting it again would have let queries count it.

## Two successors of one tile

Two sources with new ids can both be duplicates of one stored tile (K892). The options were compared by argument.

| Option | Verdict |
|---|---|
| The greater id wins | A guess from a name, and it would end a right tile that was stored earlier |
| No shard supersedes a tile with another id | Breaks sharded reprocessing, which 0.6.0 documents |
| **Neither wins; a shard reads the other shards' sources to know** | Chosen |

The costs are counted, not timed. In a command with several sources, each that supersedes a tile is read twice and uploaded three times instead of twice. A shard with such a source also reads every source of
the other shards that has no live tile, and uploads those with the same time range as dry runs. Sharding therefore saves little reading when a whole dataset is reissued under new names.
