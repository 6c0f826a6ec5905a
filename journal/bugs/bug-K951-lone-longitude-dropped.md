# K951: a lone longitude beyond [-180, 360] was taken for a fill code

- **Found by** the fix of [K800](bug-K800-longitudes-dropped.md), which recorded it as a limit.
- **How it showed.** A station at -200 among others at 10 to 14 was counted among the readings without a position, with exit status 0.
- **Cause.** A value that does not continue its neighbours can be a position or an undeclared code, such as -327.68, and ingest chose the code.
- **Fix.** The file is refused, with the `--valid-range` for each interpretation. A value beside an invalid latitude is no position either way, so a file with codes in both coordinates is read as before.
  So is one whose code is beyond ±720, or at the limit of its packed type.
- **Cost.** A file with an undeclared code within ±720 in its longitudes alone now needs the flag.
- **Test.** `ValidReadingsTest.refusesLoneLongitudeBeyondTheLimitsWithAFlagForEachInterpretation`.
