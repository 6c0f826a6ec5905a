# K775: `--replace` let an old revision win by listing order or shard

- **Found by** an independent tester (a model), on 0.6.0.
- **How it showed.** `a_v1.tif` superseded the live `z_v2.tif`, which came 300 entries later in the same manifest, S3 prefix or directory of archives. Shards superseded each other's tile on every run, with exit status 0. The fix showed that `v1/a.tif` likewise replaced the tile of `v2/a.tif`.
- **Cause.** The rule that a command does not end its own tiles was checked against the ids listed so far, after the shard filter.
- **Fix.** `CommandTiles` has the ids of all shards, and postpones a source until every listing has ended; see [the decision](../replacing-within-a-command.md).
- **Cost.** A postponed source that supersedes is read and uploaded once more, and its archive is unpacked again. After a failed listing, such a source is a conflict.
- **Tests.** `tests/sources/test_replacements.py`.
