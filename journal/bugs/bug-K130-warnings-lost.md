# K130: Ingest warnings were lost

- **Found by.** An independent tester (a model).
- **Symptom.** After 50 warnings about file names no other appeared; Python issued none if a file failed.
- **Cause.** One limit covered all texts, and Python raised first.
- **Fix.** Warnings that differ only in numbers are one kind; 10 of each are printed, and the rest counted. Python issues them before it
  raises.
- **Cost.** None.
- **Tests.** `InputFilesTest.printsEveryKindOfWarningAndCountsTheRest`.
- **Case.** `warning_after_many_scenes` and `python_warnings_after_failure` pass.

## Retest

An independent tester (a model): On 61d18a1, the fix held.
