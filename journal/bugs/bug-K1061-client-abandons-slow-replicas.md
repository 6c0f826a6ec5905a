# K1061: the client abandoned an upload whose replicas were being written

- **Found by** the project's own review of its code and documents.
- **How it showed.** By the code, and then against a scripted node: once its body was sent, an upload ended after 16 health checks unless another one ended meanwhile. One large tile on a slow storage link never finished.
- **Cause.** The client saw progress only in its own socket and in the duplicate check.
- **Fix.** The status of an upload has a `progress_count` while its replicas are written. The client waits while that grows, and a failure after such progress starts its retry timeout again, up to 10 times.
- **Cost.** None measured. Compute nodes of 0.6.0 report no count.
- **Tests.** `SlowUploadTest.uploadIsAwaitedWhileItsReplicasAdvance`.
