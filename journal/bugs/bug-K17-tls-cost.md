# K17: TLS cost a storage node 49 ns a byte, and a long upload got no retry

- **Found by** an earlier independent check (a model).
- **Cause.** Storage nodes ran without the optimizing compiler, which alone uses the AES-GCM instructions; the documented 3 ns came from a benchmark's JVM.
  The retry timeout of an upload included its first attempt.
- **Fix.** In a cluster with TLS, storage nodes and small coordinators get that compiler for the methods that call those instructions. An upload's retry
  timeout starts at its first failure.
- **Attempts.** CPU time of two storage nodes of a local cluster, once warm, and their peak resident memory, at load averages of 30 to 100:

  | Options | ns a byte | MiB, with 2 compute nodes | MiB, with many readers |
  |---|---|---|---|
  | Before | 41 to 49 | 93 | 105 with 200 clients, 278 of whose reads timed out |
  | All of `com.sun.crypto` | 3.7 to 4.8 | 119 | 138 with 16 compute nodes |
  | The cipher and hash methods, inlining 3 deep | 5.3 to 5.8 | 109 | 130 with 200 clients |
  | **That, with four times the thresholds, and trimming** | 7.7 to 7.9 | 97 | 113 and 123 with 200 clients |

  The faster two exceed the documented 128 MiB. The manual now has the measured figure.
- **Unchanged.** `kelvin query` decrypts without those instructions; the manual states no figure for that.
- **Tests.** `KelvinClientTest.uploadIsRetriedAfterAnAttemptThatOutlastsTheRetryTimeout`; `test_storage_nodes_may_optimize_the_cipher` reads a real
  node's compiler settings. A first version waited for the compiled method, which the few tiles of the test cluster never reach.

## Retest

An independent tester (a model): On 25a9bd1, the fix held for uploads over TLS: 5 to 7 ns a byte once warm, and at most 101 MiB.
