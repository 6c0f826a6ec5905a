# K1100: `--keep-both --replace` ended the tile of another archive's member

- **Found by** a tester (a model), on a build after 0.6.0.
- **How it showed.** Two archives had a `data.nc` with the same positions and times. With `--keep-both` the second was a conflict, and with `--replace` too it ended the first, with exit status 0.
- **Cause.** `TileTarget` probes without `keep_both`, and took an exact duplicate of the member's name for its earlier revision. [K890](bug-K890-reissued-archive.md) had excepted only inexact ones.
- **Fix.** With `--keep-both`, the member gets its own id.
- **Cost.** None.
- **Tests.** `test_keep_both_keeps_the_member_of_another_archive`.
