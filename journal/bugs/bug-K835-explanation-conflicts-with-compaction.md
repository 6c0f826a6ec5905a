# K835: an explanation failed if a compaction ended while it waited

- **Found by** an independent tester (a model).
- **How it showed.** `POST /v1/explain` gave 409 after a compute node had paused for 3 s during a compaction.
- **Cause.** An explanation fixed a layout version without pinning it.
- **Fix.** It pins the layout until it ends.
- **Cost.** An explanation delays the release of a compaction's inputs.
- **Tests.** `FileReleaseTest.explanationKeepsTheInputsUntilItEnds`.
