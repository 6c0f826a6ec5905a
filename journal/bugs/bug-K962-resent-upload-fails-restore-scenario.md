# K962: a resent upload makes a restore scenario fail (in the harness)

**Found by** the full suite, once, while a compiler ran beside it on all cores.

**Symptom.** `roll_back_follower_across_restore` failed, because `enable-collection` refused to delete one tile that the restored catalog did not know.

**Cause.** One upload of the set-up took 7.5 s, over the harness's timeout of 6 s. It was presumably sent again, and the first attempt left an uncommitted file. After a restore, such a file
cannot be told from an acknowledged tile, so the refusal is right. The scenario expects no such file.

**Fix.** `Testbed` waits after its set-up until the storage nodes have no more files than the catalog has replicas. Without a resent upload it does not wait.
