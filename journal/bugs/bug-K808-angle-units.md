# K808: Angles other than degrees were refused or taken for degrees

- **Found by.** An independent tester (a model), find files/10.
- **How it showed.** ICON's radians could not be ingested; `0.01 degree_north` put 0.5 N at 50 N.
- **Cause.** A list of refused units stood in for a conversion.
- **Fix.** `AngleUnits` converts radians, accepts degrees and absent units, and refuses all else until `--scale` is given.
- **Cost.** Unknown spellings of degrees need `--scale`.
- **Tests.** `DeclaredCoordinatesTest.convertsRadians`, `refusesOtherAnglesWithoutScale`.
