# K1065: a preview read its slices one at a time

- **Found by** a tester (a model), by reading.
- **How it showed.** By the code: the preview of a large result reads 1,000 or more blocks, each in another slice and with three round trips, within one timeout of 30 s. No such result was run.
- **Cause.** `ResultPreviewer` waited for each read.
- **Fix.** It reads 16 slices at a time.
- **Cost.** Up to 16 chunks of the downloader's budget. The timeout of 30 s remains, and does not count progress.
- **Tests.** `ResultPreviewTest`.
