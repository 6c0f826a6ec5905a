# K254: the labels `a/b` and `a_b` were equal

- **Found by** an independent tester (a model), as a lead.
- **How it showed.** Files that had bands with both labels in different orders were mixed, without a message.
- **Cause.** A source's label replaced `/` and `[` with `_`.
- **Fix.** It percent-encodes those two and `%`.
- **Cost.** None known.
- **Test.** `test_level_keeps_its_name_however_files_state_it[slash]`.

## Retest

An independent tester (a model): On 8c01bc3c, the fix held, also for `%` and brackets.
