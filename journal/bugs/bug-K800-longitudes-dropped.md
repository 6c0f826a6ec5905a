# K800: Longitudes beyond [-180, 360] were wrapped only on an axis

- **Found by.** An independent tester (a model), find files/04.
- **How it showed.** A curvilinear grid from -300 to 60 lost a third of its cells, with exit status 0.
- **Cause.** `CfTilePlan` wrapped only if the coordinates were a grid's axes.
- **Fix.** `PositionLimits` wraps every arrangement, and the bounds. `Outliers` tells fill codes from positions by their neighbours. GeoTIFFs wrap up to ±720.
- **Cost.** One more pass over the coordinates; 8 bytes per longitude beyond the heap estimate if any is wrapped. A single station beyond the limits, far from closely spaced others, was still taken for a code, until [K951](bug-K951-lone-longitude-dropped.md).
- **Tests.** `ValidReadingsTest.wrapsLongitudesInEveryArrangement`, `leavesIsolatedLongitudeCodesInvalid`.
