# K144: after an upgrade in the same directory, nodes run a mix of two releases

- **Found by** an independent tester (a model).
- **How it showed.** With the new archive unpacked over the old one, a local cluster of 25 nodes started, and its queries never ended.
- **Cause.** JDK 25.0.3 accepts an AOT cache whose jars have changed. The start script compared only modification times, which `tar` keeps, and the
  nodes' caches had no check.
- **Fix.** The distribution has `lib/build-id`, which is part of the name of the cache directory.
- **Cost.** The caches of earlier builds stay on the disk until they are deleted.
- **Test.** `tests/upgrade/test_start_up_caches.py`.
- **Rerun.** The tester's script passes, with a new output path for its second query, since K77 now refuses to replace an output of 0.1.0.

## Retest

An independent tester (a model): Only read the change, and found no defect.

An independent tester (a model): On 61d18a1, the fix held.
