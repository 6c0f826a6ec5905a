# K395: repeating `--replace` of an unchanged file swaps two levels (open)

- **Found by** an independent tester (a model), on f7ba2a0f. c391550f does the same.
- **How it shows.** A dataset's only tile has `level = [500, 850]`. After a correction to `[850, 500]` and `--replace`, `t_0` is still 500 hPa. The same command
  again adds a version in which it is 850 hPa. No snapshot mixes the levels.
- **Cause**, from the code. The first upload has the file's own names, and `checkSources` ignores the tile that it replaces.
- **Fix.** None has been tried.
- **Test.** `tests/known_bugs/scripts/k395_repeated_replace_swaps_levels.py`, expected to fail.
