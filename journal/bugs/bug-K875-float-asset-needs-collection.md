# K875: A floating-point asset was refused if its collection needed a login

- **Found by** an independent tester (a model), before release.
- **How it showed.** A downloaded item needed `--scale 1`.
- **Cause.** The check for a scaling that could not be looked up ignored the file's type.
- **Fix.** Floating-point values are read unscaled, with a warning.
- **Cost.** A scaling that only such a collection states for floats is missed, as in 0.6.0.
- **Tests.** `StatedPackingTest.warnsOfFloatBandWhoseCollectionIsUnreadable`.
