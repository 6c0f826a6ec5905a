# K1105: another spelling of an instant made a rerun a conflict

- **Found by** a tester (a model), on a build after 0.6.0.
- **How it showed.** A manifest or STAC item changed `Z` to `+00:00`, and the unchanged file then had "different content".
- **Cause.** The content hash covers the text of the time. Normalizing it would change the hashes of stored tiles, on which reruns and restores depend.
- **Fix.** After a conflict, the client compares the live tile's hash with those of the common spellings in UTC. A new tile whose source states an uncommon one gets the normal form. The client used to send the tile once per alternative text; it now sends it again only if a hash matches.
- **Cost.** One lookup per conflict. With `--replace`, another spelling still gives a new version with the same readings, as does, once, an uncommon spelling that 0.6.0 stored.
- **Tests.** `test_rerun_with_another_spelling_of_the_instant_is_no_conflict`.
