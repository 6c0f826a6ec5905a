# K890: `--replace` of a reissued archive kept both revisions, or was a conflict

- **Found by** an independent tester (a model), on a build after 0.6.0.
- **How it showed.** With a corrected time, the day counted twice, with exit status 0. With an appended day, the conflict advised `--replace`, which was given. `--keep-both` did not apply to such a member either.
- **Cause.** A member that was no exact duplicate was added under a longer id, and the conflict of an inexact duplicate was not recognized.
- **Fix.** An inexact duplicate replaces the tile of its name if it covers that tile's area and time. A member that is no duplicate is a conflict that names both choices, unless that tile's own source is in the command. The catalog decides this in an upload with `dry_run`.
- **Cost.** Next month's archive alone needs a command without `--replace`. The dry run is one more upload. Nodes of 0.6.0 ignore `dry_run`, which [K953](bug-K953-older-nodes-ignore-dry-run.md) handles.
- **Tests.** `test_member_replaces_only_a_tile_that_it_covers`, `test_archives_share_a_member_name`, `test_member_is_added_beside_that_of_another_source`.
