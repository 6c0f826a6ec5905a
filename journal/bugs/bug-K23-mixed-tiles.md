# K23: tiles in different units are averaged, and a reprocessed granule is counted twice

- **Found by** the checks before this round, as issue 14 reports.
- **How it showed.** A granule in kelvin and one in Celsius had a mean of 155. A reprocessed granule under a new name was counted twice,
  even with `--replace`. `_B4.TIF` and `_B5.TIF` were averaged as one `band_1`.
- **Cause.** The catalog compared only tile ids.
- **Fix.** The compute node hashes the positions and times of each upload (`PositionHasher`), so an HTTP client cannot omit that.
  `DuplicateRules` and `DatasetSummary.checkUnits` run in the state machine, so concurrent uploads cannot both pass. A log entry without a
  hash skips both, and replays as before. A tile of an earlier release is read and hashed when an upload has its extent and reading count
  (`StoredTileHasher`); its extent alone, at 1/64 degree, would let `--replace` end a neighbouring small raster.
- **Failed attempt.** The unreleased fix let `--replace` supersede any tile older than the command. A second run of
  `ingest --replace B4.TIF B5.TIF` would then acknowledge the live one of the two, and end it. The client now learns each duplicate from a
  conflict, and supersedes it only if it is not among its own inputs.
- **Regressions.** A new tester (a model) lost data with the first version: `--replace` of one ensemble member ended the others, and that of
  `huss.nc` ended `tas.nc`, which shared only a scalar `height`. A commit now ends one tile at most, loses no variable, and ignores a shared
  constant. HTTP supersedes only with `max_superseded_version`, so `replace=true` from an old client ends no other tile.
- **Units.** The parser is our own, since dimensional analysis alone equates `kg/kg` with `mol/mol`, and reads `C` as coulomb. No units
  and `K` differ, since an unlabelled file can be in Celsius; `--units` settles that. GOES GLM counts offsets from the start of each file,
  so other epochs are accepted, and a query of such a variable is refused.
- **Cost.** 514 bytes of heap per tile, 43 of them for the sample, its index and a platform hash, against 450 before (`CatalogBenchmark 5000000 backup /dev/null`). The compute node decodes
  the coordinates a second time. A file that supersedes another is uploaded twice. Tiles and content hashes are unchanged.
- **Revised positions or times.** An upload states the positions of two readings, and `SampleIndex` finds live tiles of the same shape with nearly those
  positions and its time range. That is a conflict which `--replace` does not settle, since it is a guess. The tolerances follow the file's spacing and
  duration, so neighbouring granules, repeated passes, other beams and other stated platforms are accepted.
- **No rule can do the rest.** Take one image at 00:00:00, and a file with the same grid and attributes at 00:00:01. As the next frame it must be counted,
  and as a corrected time it must not; the bytes are the same. So is a track 90 m away either the next beam or a corrected geolocation.
  `test_revised_time_of_a_single_image_is_a_conflict` is expected to fail.
- **Tiles without a sample.** A stored tile has neither its shape nor the indices of its readings, since points are sorted, so it cannot be sampled.
  `SampleIndex` finds it by reading count, box and times. While the compute node hashes it, `SampleMatcher` compares its exact box, and searches for
  the upload's two positions in the chunks that cover them in the upload. The leader applies the rule before it submits the commit, so logs replay as before.
  If such a tile is replaced by its revision, the leader sets `keep_both` for the near tiles that were kept beside it; they were a false conflict.
  That costs an index entry per such tile and a read of each candidate's coordinates. Another beam or platform within the tolerance needs `--keep-both`.
- **Not fixed.** Beside a tile without a sample, a revision is missed if an edge of its box moves beyond the tolerance, as when its outermost readings become invalid,
  or if a sampled reading moves to another chunk. Duplicates and mixed units that an earlier release accepted stay.
- **Tests.** `MixedTilesTest`, `UnitsTest`, `python/tests/test_mixed_tiles.py`, `test_tile_metadata.py`, and `tests/upgrade/test_legacy_tiles.py`.
- **Rerun.** It has no script. The Python tests fail on d6359ce. Two copies of a Landsat band as `_B4.TIF` and `_B5.TIF` now conflict, and
  so do 13 of the real sample files under a new id against the tiles that d6359ce made of them; the other two have no reading or no time.

## Retest

An independent tester (a model): On 6ef95f9, `--replace` ended a tile that shared only a scalar coordinate, and all other members of an ensemble; both pass on 984accf, where it still ends a tile of another vertical level. On 4d34641, 30 pairs of units gave no false match, but the units of a dataset with two tiles could not be corrected without deleting tiles.

An independent tester (a model): On c430205, the fix held in one simple case.

An independent tester (a model): On 8b9869ab, all 10 revisions of tiles from d6359ce were conflicts, and 200 small rasters between 200 such neighbours were accepted. Replacements of such tiles showed K462 and K463.

## Resolution

A granule with another shape, geolocation or instant is a conflict by its key, its platform and instrument, or its readings ([design](../duplicate-readings.md)).
`kelvin dataset check` lists the duplicates that were accepted earlier, and a query of mixed legacy units is invalid. What remains has the bytes of an
ordinary file: a retimed image without a key, and a moved track without a platform. Tests: `python/tests/test_duplicates.py`, and
`test_revised_time_of_a_single_image_is_a_conflict`, whose file now states its orbit.
