# K1081: compaction planned segments that could not be written

- **Found by** an independent tester (a model).
- **How it showed.** With 3,000 files of 100 variables that each had their own packing, tasks failed with "the 396 chunks exceed the limits of a segment", and the batch was halved until they passed.
  Files with different variables had the same effect, beyond 4,096 names.
- **Cause.** A segment has a descriptor for each schema and column, and the plan counted only chunks and bytes.
- **Fix.** The plan numbers the schemas (`BatchSchemas`), and cuts a segment further while it would have over 16,384 descriptors, 262,144 column chunks or 4,096 variables.
- **Cost.** A plan needs 4 more bytes for each chunk and 128 for each schema. Such files get segments of under half of the format's limit, so that a small node can write them.
- **Test.** `CompactionTaskTest.plansWritableSegmentsForFilesWithTheirOwnPackingOrVariables`.
