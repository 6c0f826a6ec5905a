# A move gave up the damaged copies of the file that it left

- **Found by.** Its fixer (a model), by listing the ways in which a file leaves the catalog.
- **Symptom.** Both copies of a segment were quarantined, and its tiles moved to one unread file. The inventory then deleted both copies, which a salvage can need.
- **Cause.** A move forgot a file without a recorded replica at once.
- **Fix.** While collection is enabled, the move retires it, so its copies stay until the release has read the other files.
- **Cost.** One release after such a move.
- **Test.** `TileMoveTest.damagedSegmentStaysUntilTheFilesOfItsMovedTilesAreVerified`.
