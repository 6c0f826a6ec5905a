# K1041: an earlier driver's error ended a new leader's recomputation

- **Found by** an independent tester (a model), by reading; a developer (a model) reproduced it with fake nodes.
- **How it showed.** Readers of a lost slice got `data_unavailable` just after an election.
- **Cause.** A new recomputation has the previous one's epoch until its own is committed, so the previous driver's error counted as its own.
- **Fix.** That driver is fenced during the commit.
- **Cost.** None. **Failed attempts.** None.
- **Test.** `SliceRecoveryTest.errorOfThePreviousLeadersDriverDoesNotEndTheNextRecomputation`.
