# K480: an upload over a slow client link never finished

- **Found by** a developer (a model), who reproduced a lead from reading the code.
- **How it showed.** With the link to the compute node limited by `tc`, one tile of 9.9 MiB at 400 kbit/s failed after 197 s as `not acknowledged`.
  Of eight such tiles that shared 3 Mbit/s, all failed, after 296 s.
- **Cause.** `TileUploader.watchUpload` counted only commits as progress. It aborted an attempt that was still sending after 16 timeouts, which assume
  5 MB/s, or at the first health check that the saturated link delayed. Each retry started at the first byte.
- **Fix.** The body is written in parts of 64 KiB. The timeout and its extensions count from the last part that the socket accepted.
- **Failed attempts.** None.
- **Cost.** A node that pauses during a transfer is checked one whole timeout after its last accepted byte, instead of at most one.
  The bytes in the socket's buffer are not seen to leave, so they still rely on the extensions.
- **Test.** `SlowUploadTest`.
- **Rerun.** The single tile took 224 s, and the eight took 239 s, with a queue of 100 or of 1,000 packets at the link.

## Retest

An independent tester (a model): On c5b43c87, eight tiles at 3 Mbit/s took 222 s, and one at 110 kbit/s 917 s.
