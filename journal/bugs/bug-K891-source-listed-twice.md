# K891: a source that was listed twice was its own rival

- **Found by** an independent tester (a model), on a build after 0.6.0.
- **How it showed.** `--replace` of a moved file was a conflict: "several sources with this tile id".
- **Cause.** `CommandTiles` counted entries.
- **Fix.** It keeps a hash of the first source of each id.
- **Cost.** With `--replace`, about 24 more bytes for each id, by count.
- **Tests.** `test_repeated_source_is_no_rival_of_itself`.
