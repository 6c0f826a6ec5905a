# K7: after `fork`, children read each other's responses

- **Found by** an earlier check of d6359ce; the Dask part also by an independent tester (a model), case `clients/09`.
- **How it showed.** `multiprocessing.Pool(4)` over a lazy result gave 12 of 18 bands wrong. A lazy result could not be pickled, and the
  documented `result.chunk()` made one Dask task of a whole array.
- **Cause.** Children inherited the parent's idle connections, which also prevented pickling. Without an argument, xarray's `chunk()` makes
  one chunk of any array.
- **Fix.** Each process has its own connection pools, and a `Transport` pickles as its arguments. A chunk's response names its key, which
  the client checks. The manual now gives `result.chunk("auto")`. Opening lazy results as Dask arrays was rejected, since indexing one cell
  could then fetch a whole Dask chunk.
- **Cost.** A pickle contains the token.
- **Tests.** `test_child_process_opens_its_own_connection`, `test_pickled_lazy_result_is_right_under_each_codec_pipeline`.
- **Rerun.** `clients/09` exits 0 with `CHUNK_ARGUMENTS = ("auto",)`, as its docstring prescribes for a change of the manual: a peak of 133
  MiB for 1,235 MiB. By hand, `Pool(4)` and `dask.distributed` gave the eager result.

## Retest

An independent tester (a model): On 4232225, four forked workers read one lazy result and ran queries while a thread of the parent was reading; pickle, deepcopy and Dask were tried too. Every value was right.
