# A returning node's inputs were deleted although their segment was lost

- **Found by.** Its fixer (a model), by comparing the recoveries of plain and compacted tiles.
- **Symptom.** A node that returns with a plain tile's file restores it. With the inputs of a lost segment, its inventory deleted them.
- **Cause.** A released id was unneeded by definition.
- **Fix.** While a file has no live replica, the inventory's garbage is identified and checked like a file of another generation, and the tiles [move](../tile-moves.md) to it.
- **Cost.** During such a loss, garbage is read before its deletion, and an unreadable file stays.
- **Test.** `TileMoveTest.*OnAReturningNode`.
