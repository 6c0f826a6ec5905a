# K779: a source's statements were taken for flags, and a flag for a statement

- **Found by** an independent tester (a model), on 0.6.0.
- **How it showed.** STAC's offset outranked a saved `--scale`, `--save-layout` saved one item's packing for all, and the time of `--layout` outranked `--time-from-name`.
- **Cause.** All three were merged into the flags before the file was opened.
- **Fix.** `Statements` is a layer of its own, below saved layouts, and is never saved. The time of a name is a flag. A refusal prints `--stac ITEM --asset KEY`.
- **Cost.** A layout that 0.6.0 saved from an item still has that item's packing. An item with another scaling is refused, and does not get it.
- **Tests.** `tests/sources/test_statements.py`, `StatedPackingTest.savesNoStatement`, `OptionLayersTest.takesTimeFromFirstLayerThatHasOne`.
