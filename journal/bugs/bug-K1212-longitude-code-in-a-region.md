# K1212: among a region's stations, a longitude code became a position

- **Found by** a tester (a model), on a build after 0.6.0. It is the rest of [K1109](bug-K1109-longitude-code-among-scattered-points.md).
- **How it showed.** Among stations from 5°E to 30°E, those with -327.68 counted at 32.32°E.
- **Cause.** Points counted as scattered only if most steps exceeded 10°.
- **Fix.** Among over 20 points, steps of a tenth of their region's width suffice, from 0.05°.
- **Cost.** Such a file needs the printed `--valid-range`.
- **Test.** `ValidReadingsTest.refusesLongitudeCodeAmongPointsOfARegion`.
