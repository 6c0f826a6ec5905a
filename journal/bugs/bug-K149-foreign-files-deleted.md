# K149: a start deletes a user's files below drafts/ and spill/

- **Found by** an independent tester (a model).
- **How it showed.** A node that was started on a project's directory deleted `drafts/paper/main.tex`.
- **Cause.** Both directories were emptied recursively, whatever the names.
- **Fix.** A start deletes only regular files named `draft-N` and `KIND-N.spill`, directly in those directories. The node's other new files have the
  prefix `kelvin-`. It still adopts a directory that has other files.
- **Cost.** None.
- **Tests.** `FileBlobStoreTest.startKeepsAUsersFilesInADirectoryOfTheSameName`.
- **Case.** The tester's script passes.

## Retest

An independent tester (a model): On ee343f2, foreign files in `drafts`, `spill` and `corrupt`, and one named `probe`, survived an upgrade and a start.
