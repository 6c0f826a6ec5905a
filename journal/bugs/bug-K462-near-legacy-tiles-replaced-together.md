# K462: replacing two near tiles of d6359ce in one command was sometimes a conflict

- **Found by** an independent tester (a model), on 8b9869ab. 835affc9 refuses one file of every pair.
- **How it showed.** Of 20 pairs of beams with corrected times, 3 or 4 files of one `ingest --replace` conflicted. A repetition succeeded.
- **Cause.** The leader sets `keep_both` only if a near tile has a sample. The other beam's replacement could add one between that check and the commit.
- **Fix.** After such a conflict, `TileIngest.submitCommit` checks the command again, and submits it once more if it now has `keep_both`.
- **Rejected.** Setting `keep_both` in advance: two concurrent replacements could then move to the same positions.
- **Cost.** A second log entry for such a commit.
- **Test.** `test_near_legacy_tiles_can_be_replaced_together_but_not_by_each_other`.

## Retest

An independent tester (a model): On c5b43c87, the script passed three times, and replacing 1,500 tiles across a leader's death gave exact sums.
