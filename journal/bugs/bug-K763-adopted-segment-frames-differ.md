# An adopted segment's snapshot differed after a reload

- **Found by.** Its fixer (a model), by adding moves to the model test.
- **Symptom.** Two members with the same state wrote different snapshots.
- **Cause.** A loaded segment omits the end versions if all members are live, and a changed one kept them.
- **Fix.** Both omit them.
- **Cost.** None.
- **Test.** `SegmentModelTest`.
