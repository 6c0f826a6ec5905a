# K84: Hidden copies and links were ingested again

- **Found by.** An independent tester (a model).
- **Symptom.** A checkpoint copy, or `latest.nc` beside its target, was counted twice.
- **Cause.** The walk entered hidden directories, and compared only names.
- **Fix.** Hidden subdirectories are skipped, and a file is listed once by its file key, under its own name. Links whose product names give
  different times are kept.
- **Cost.** A hidden directory must be named as an operand.
- **Tests.** `InputFilesTest`.
- **Case.** `hidden_directory` and outputs/06 pass.

## Retest

An independent tester (a model): On 4d34641, hard and symbolic links gave one tile, and both a hidden operand and links into a hidden directory were ingested. Nothing was found.
