# K157: `open_zarr(url, consolidated=False)` has no variables

- **Found by** an independent tester (a model).
- **How it showed.** The dataset had the attributes, no variables and no error.
- **Cause.** fsspec lists a group with a GET of its URL, which got 404.
- **Fix.** That request gets a link for each array. The links spell the query id as the request does, since fsspec ignores any other.
- **Cost.** None.
- **Tests.** `test_xarray_reads_the_http_store`.
- **Rerun.** The tester's script exits 0.

## Retest

An independent tester (a model): On 4232225, xarray with `consolidated=False` read every array over HTTP on eight grids, also with arrays named `result.zarr`, `c.0` and `crs`.
