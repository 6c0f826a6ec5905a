# K280: NCO did not recognize the empty cells of a NetCDF output

- **Found by** an independent tester (a model), on c391550f.
- **How it showed.** `ncra` gave NaN for every cell with one empty step, and `ncra -y max` lost the cells whose first step was empty.
- **Cause.** The `_FillValue` was NaN, and NCO finds missing values by equality.
- **Fix.** The fill value is NetCDF's default. An array that has that very number as a result keeps NaN, so that no value is masked; NCO then
  behaves as before.
- **Cost.** The export decodes each such array twice. A program that ignores `_FillValue` sees 9.96921e36 instead of NaN.
- **Tests.** `ExternalToolsTest.ncoSkipsEmptyCells`. `ExporterTest.netcdfFillValueIsNoValueOfItsArray` guards the exception.

## Retest

An independent tester (a model): On bf38bb59, `ncra`, `ncra -y max`, `ncwa`, `cdo timmean` and xarray matched NumPy.
