# K1101: `--replace` of an archive ended a tile of another platform, or with other variables

- **Found by** a tester (a model), on a build after 0.6.0.
- **How it showed.** `aqua.zip/data.nc` replaced `terra.zip/data.nc`. So did a member that lacked a variable, or had only the first and last of 10 steps. Under another name, each was a conflict.
- **Cause.** The client took any duplicate of the member's name for its revision, and replaced it under that id, where the catalog checks nothing. For inexact duplicates, the catalog compared only the bounds.
- **Fix.** An exact duplicate is replaced only if its conflict advises `--replace`. An inexact one counts as covered only if the upload has its variables, its coordinates and over half of its valid readings.
- **Cost.** Such a revision needs `--tile-id`, or a deletion.
- **Tests.** `test_member_replaces_no_tile_that_another_file_could_not`.
- **A second tester (a model)** showed that the footprint, which the first fix took as coverage on another grid, ignores absent steps. Only valid partners count now, so a member with other positions needs `--tile-id`: `test_member_on_a_shifted_grid_replaces_no_tile`.
