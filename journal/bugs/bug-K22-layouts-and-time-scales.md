# K22: Ragged arrays, beams, tie points and time scales were misread

- **Found by.** Earlier checks of public and synthetic files (by models).
- **Symptom.** Readings were multiplied, took another beam's positions or vanished; GPS and TAI times were 18 and 37 s late.
- **Cause.** Each detection rule had a silent fallback.
- **Fix.** See file-detection.md. The first fix took any mention of GPS for the time scale, and a tester (a model) showed that
  it moved a ship's Unix time by 27 s. A description alone now selects GPS only with a GPS epoch (`doesNotShiftTimeWhoseDescriptionOnlyMentionsGps`).
- **Cost.** An unusable time variable, and measurements without positions, are refused until `--time` or `--variables` settles them.
- **Tests.** `RaggedArraysTest`, `OtherGeolocationsTest`, `TiePointsTest`, `LayoutFilesTest`, `TimeTest`.
- **Case.** All cases of failing-inputs pass.

## Retest

An independent tester (a model): On 6ef95f9, a mention of GPS in a description moved a Unix time by 27 s, which passes on 984accf. Small swaths and point files with a large auxiliary table, which d6359ce read, now need `--variables`.
