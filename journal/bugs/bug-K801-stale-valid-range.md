# K801: A stale valid range removed half or all of a file

- **Found by.** An independent tester (a model), find files/05.
- **How it showed.** Converted longitudes, concatenated days and unpacked values lost their readings.
- **Cause.** xarray and NCO keep range attributes, and ingest applied them unchecked.
- **Fix.** `StaleRanges` ignores a coordinate's range that removes well-formed values, and refuses a measurement whose range contradicts its type or all its values.
- **Cost.** A floating-point variable with a genuine integer range and fractional outliers needs `--valid-range` once.
- **Tests.** `ValidReadingsTest.ignoresRangeOfAnotherLongitudeConvention`, `ignoresRangeOfFirstJoinedFile`, `refusesRangeFromBeforeConversion`.
