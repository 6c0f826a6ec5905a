# K464: two concurrent replacements with equal positions were both counted

- **Found by** an independent tester (a model), as a lead; a developer (a model) reproduced it. It is a regression by the fix of [K23](bug-K23-mixed-tiles.md) for tiles without a sample.
- **How it showed.** Of three near beams of d6359ce, one had been replaced. One command replaced the other two by files with equal positions and times, and both could commit.
- **Cause.** The leader gave both `keep_both` before either was applied, so the state machine did not compare them.
- **Fix.** A replacement for which stored tiles were read waits for the running commits with its position hash (`TileIngest.awaitCoincidentCommits`).
- **Failed attempts.** None.
- **Cost.** Such replacements commit one after another.
- **Test.** `test_one_of_two_coincident_replacements_commits`.

## Retest

An independent tester (a model): On c5b43c87, exactly one replacement of each of 200 coincident pairs committed. By the code, a resubmission is not ordered again; that was not tried.
