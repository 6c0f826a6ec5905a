# K815: The fixes of K801, K805 and K807 refused ordinary files

- **Found by.** An independent tester (a model), find value-fixes/05.
- **How it showed.** Night granules of codes, converted calendars, `UTC/GMT` and descriptions with month names were refused; `T 850 hPa` with a date matched `T 500 hPa`.
- **Cause.** The lists of codes and of spellings were too short, `calendar_type` outranked `calendar`, and a date removed every number.
- **Fix.** More codes and spellings; CF's `calendar` decides; only dates and scene ids are removed.
- **Cost.** None was measured.
- **Tests.** `ValidReadingsTest.keepsCodesOutsideCorrectRangeMissing`, `DeclaredCoordinatesTest.refusesZoneOutsideUnits`, `test_band_descriptions_must_agree_but_for_dates`.
