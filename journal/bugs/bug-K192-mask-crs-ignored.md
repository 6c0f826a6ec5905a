# K192: a mask's coordinate system was ignored

- **Found by** an independent tester (a model), as a lead.
- **How it showed.** A mask whose `crs` member named another geographic system was read as WGS 84. For NTF (Paris), in grads, that is over 500 km off.
- **Cause.** The parser ignored the member, which RFC 7946 has dropped but GDAL still writes.
- **Fix.** A new query is invalid unless each `crs` names WGS 84 or one of 13 equivalents. Accepted queries are parsed as before, so their results can be recomputed.
- **Cost.** A mask in a rarer equivalent needs its `crs` removed.
- **Test.** `MaskCrsTest`.

## Retest

An independent tester (a model): On 25a9bd1, the fix held for 10 coordinate systems.
