# K892: the order of sources or shards decided which of two new revisions superseded a tile

- **Found by** an independent tester (a model), on a build after 0.6.0.
- **How it showed.** The shard that ran first ended the stored tile, also with the older revision.
- **Cause.** Only a tile whose own id was in the command was protected; two sources with new ids were not compared.
- **Fix.** A source supersedes a tile only after every source has had an attempt, and if no other is a duplicate of that tile. A shard reads the sources of the other shards for that.
- **Cost.** See [replacing within one command](../replacing-within-a-command.md#two-successors-of-one-tile).
- **Tests.** `test_neither_of_two_revisions_supersedes_a_tile`, `test_dry_run_of_another_shard_adds_no_tile`.
