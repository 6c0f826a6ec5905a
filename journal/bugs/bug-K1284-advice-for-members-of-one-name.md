# K1284: the advice for two members of one name could not be followed

- **Found by** a tester (a model), on a build after 0.6.0.
- **How it showed.** The conflict of two members of an archive with one name advised `--tile-id`, which refuses an archive of several files.
- **Cause.** Files and members shared one message.
- **Fix.** For a member, the message says to extract it first.
- **Test.** `test_members_with_one_name_must_be_extracted`.
