# K1215: with `--keep-both`, moved archives were ingested again

- **Found by** a tester (a model), on a build after 0.6.0.
- **How it showed.** Five archives with one name and one member name were moved, and the rerun added three tiles.
- **Cause.** From the third archive on, the id has a hash of the path, so the new id was free, and `--keep-both` compares nothing.
- **Fix.** Before it adds a duplicate under such an id, the command looks for its content hash among the tiles whose ids differ only in that hash, and belong to none of its sources.
- **Cost.** Such a command lists the dataset once, and requests each of those tiles once. A moved member that has also changed is added.
- **Test.** `test_moved_archives_keep_their_tiles`.
