# K80: Only the last --fill counted

- **Found by.** An independent tester (a model).
- **Symptom.** `--fill -999 --fill -888` left -999 in the sum.
- **Cause.** A map held one value per variable, and a variable's value hid the general one.
- **Fix.** All values apply. Two different ranges or scalings for a variable are refused. The hashed text keeps only the last value, so the
  hash changes only if the others remove a reading.
- **Cost.** None.
- **Tests.** `OverridesTest`.
- **Case.** `repeated_fill_flag` and clients/08 pass.

## Retest

An independent tester (a model): On 4d34641, a rerun with two `--fill` options over a tile that d6359ce misread was a conflict, as it must be. On 6ef95f9, reruns with other options kept their acknowledgements.
