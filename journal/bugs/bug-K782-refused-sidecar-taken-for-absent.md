# K782: a refused sidecar was taken for an absent one

- **Found by** an independent tester (a model), on 0.6.0.
- **How it showed.** With 403 or 410 for `a.tif.aux.xml`, the mean was 2850 for 285, and a daily `--replace --skip-unchanged` replaced the right tile. An empty `.aux.xml` counted as none too.
- **Cause.** `Retries.mayBeAbsent` accepted 403, 404 and 410.
- **Fix.** `SidecarLookup`; see [the decision](../absent-and-unchanged.md). An empty sidecar and a dangling link are refused.
- **Cost.** One listing for each GeoTIFF in S3, in place of three requests; one more request after a refusal.
- **Tests.** `tests/sources/test_sidecars.py`, `StatedPackingTest.refusesSidecarThatItCannotRead`.
