# K796: with `--replace`, members of different days still replaced each other

- **Found by** an independent tester (a model), on 4133f3e5.
- **How it showed.** After the fix of K790, four archives with a `data.tif` gave one live day, if the commands ran at once, or the archives had one name.
- **Cause.** The client checked the id before the upload, and identified an archive by its name alone.
- **Fix.** A member without a tile of its own is uploaded without `replace`, under the first of three ids that is free. It replaces only a tile from its own location, or its duplicate.
- **Cost.** A third lookup for each new member. A member of a moved archive that is no duplicate of its tile, as after a corrected time, becomes a further tile.
- **Tests.** `test_members_of_different_days_never_replace_each_other`.
