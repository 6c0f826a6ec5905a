# K785: `--skip-unchanged` skipped a file that would now be read differently

- **Found by** an independent tester (a model), by reading 0.6.0.
- **How it showed.** The documents stated it: a new release, a saved layout, and a change with equal size and modification time went unnoticed.
- **Cause.** The fingerprint omitted them, so that no command would read a whole archive again.
- **Fix.** It has the release, the saved layouts, the statements, `--save-layout`, `--assume-same-groups` and a local file's status change time.
- **Cost.** After an upgrade or a change of the saved layouts, each source is read once more. So is a file after `chmod` or a new hard link.
- **Tests.** `test_reads_file_again_when_saved_layouts_change`, `test_skips_only_unchanged_files`.
