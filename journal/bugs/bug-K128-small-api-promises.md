# K128: an extent that queries refuse, a 400 for a repeated key, and too many paths

- **Found by** an independent tester (a model); case `clients/11`.
- **How it showed.** `describe` gave an east of 419.875. A repeated `Idempotency-Key` with the body `{}` got 400. `client.ingest` of 24,000
  paths raised `OSError`.
- **Cause.** The extent was the internal west plus span. The body was parsed before the key was looked up. Every path was an argument.
- **Fix.** An east above 360 wraps, or the box becomes the globe if it nearly is. The key is looked up first. `kelvin ingest DATASET -`
  reads paths from standard input, which the Python client uses.
- **Cost.** A file named `-` must be given as `./-`.
- **Tests.** `DatasetExtentTest`, `HttpApiTest.repeatedIdempotencyKeyReturnsTheFirstResponse`,
  `test_ingest_takes_more_paths_than_a_command_line_holds`.
- **Rerun.** `clients/11` exits 0.

## Retest

An independent tester (a model): On 4232225, `describe` gave a valid box across the antimeridian, but an ingest of 24,000 paths from Python still raised `OSError`; on 1a3ca30, one of 60,000 did not. The repeated idempotency key was not tried.
