# K75: a lazy result is empty under Zarr's `FusedCodecPipeline`

- **Found by** an independent tester (a model); case `clients/04` and `review/01`.
- **How it showed.** Every chunk read as absent, with no error.
- **Cause.** `ResultStore` wrapped a memory store of the metadata and overrode only `get`; the wrapper forwarded `get_sync` and other reads.
- **Fix.** It derives from the abstract `Store`, whose other reads all call `get`.
- **Cost.** The store cannot list its keys; it had listed only the metadata.
- **Tests.** `test_pickled_lazy_result_is_right_under_each_codec_pipeline`.
- **Rerun.** Both cases exit 0.

## Retest

An independent tester (a model): On 4232225, a lazy result under the fused codec pipeline had the right total.
