# K1024: a compaction exhausts a very small coordinator heap (open)

- **Found by** an independent tester (a model), with 0.6.0. One rerun at feature level 7 still shows it.
- **How it shows.** With `--coordinator-memory 64MiB` and `segment_bytes=80KiB`, each compaction of 1,500 tiles adds about 1,850 segments. Two of three coordinators exit with `OutOfMemoryError` during the fourth.
- **Cause.** Not established. By the documented sizes, 6,000 tiles and 7,400 segments take under 10 MB, so it is not the stored catalog. No share covers a swap while it is parsed, replicated and
  applied, nor the heap of an idle coordinator, which does not shrink with the shares.
- **Next step.** Take a heap dump of that case.
- **Test.** None in the repository yet.
