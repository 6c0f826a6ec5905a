# K809: The nominal axes of a tripolar grid located its readings

- **Found by.** An independent tester (a model), find files/12.
- **How it showed.** A cell at 67 N, 98 W was put at 84 N, 90 W.
- **Cause.** A coordinate variable counted as the writer's choice, and absent names in `coordinates` were ignored.
- **Fix.** `NominalAxes`: a declared pair that leaves the axes' cells, or a listed pair that is absent, makes the file ambiguous.
- **Cost.** A regridded file that kept such a listing needs `--lat` once.
- **Tests.** `DeclaredCoordinatesTest.refusesAxesBesideOtherDeclaredPositions`, `refusesAxesBesideAbsentListedPositions`.
