# K1109: among scattered points, an undeclared longitude code became a position

- **Found by** a tester (a model), on a build after 0.6.0.
- **How it showed.** Of 300 stations around the globe, the one with -327.68 counted at 32.32°E, without a warning.
- **Cause.** A step counted as continuous up to 5 times the median step, which among scattered points is any step.
- **Fix.** There, a single value beyond the limits must also be near one of the others. Otherwise the file is refused, as since [K951](bug-K951-lone-longitude-dropped.md).
- **Cost.** Such a file needs the printed `--valid-range`. Among fewer than about 15 points the code still passes, as a coarse track would.
- **Tests.** `ValidReadingsTest.refusesLongitudeCodeAmongScatteredPoints`.
