# `damaged_tiles` named a segment instead of its tiles

- **Found by.** An independent tester (a model).
- **Symptom.** Its `tile_id` was `segment 02b9...`, so the operator could not tell which files to ingest again.
- **Cause.** One file was taken for one tile.
- **Fix.** The list and the count have the segment's live tiles.
- **Cost.** The status visits the members of the damaged segments.
- **Test.** `scenarios/lose_block_on_full_disks_in_segments`.
