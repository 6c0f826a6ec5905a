# K1317: two adjacent longitude codes became positions

- **Found by** a tester (a model), on a build after 0.6.0. It is the rest of [K1212](bug-K1212-longitude-code-in-a-region.md).
- **How it showed.** Readings with the undeclared codes -327.68 and -327.67 counted at 32.32°E, without a warning.
- **Cause.** Any two distinct values beyond the limits counted as another convention if all longitudes were within 360°.
- **Fix.** Values beyond -180 to 360 that are within 0.05° of each other need the evidence that a single value needs. Otherwise the file is refused, also if it has a valid range.
- **Cost.** Such a file needs the printed `--valid-range`. Codes that are further apart, but within 360° of all other longitudes, still look like a convention such as -280 to 80.
- **Tests.** `ValidReadingsTest.refusesAdjacentLongitudeCodes` and `keepsAdjacentLongitudesThatAreNoCodes`.
