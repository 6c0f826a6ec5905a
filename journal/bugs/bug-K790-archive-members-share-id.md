# K790: archives whose members have one name could not be ingested together

- **Found by** an independent tester (a model), on 0.6.0.
- **How it showed.** Of two monthly ERA5 downloads, the second was a conflict whose advice, `--replace`, ended the first month.
- **Cause.** The tile id was the member's name alone.
- **Fix.** `TileTarget` uses `ARCHIVE/NAME` if the name is held by another archive's tile of which the member is no duplicate. Stored ids do not change.
- **Cost.** Up to three lookups for each member that is read, and one refused upload when it first takes the longer id.
- **Tests.** `test_archives_share_a_member_name`.
