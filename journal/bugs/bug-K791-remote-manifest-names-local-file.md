# K791: a remote manifest could name a local file

- **Found by** an independent tester (a model), on 0.6.0.
- **How it showed.** That file was uploaded, although a remote STAC document may not name one.
- **Cause.** The manifest's origin was not passed to its reader.
- **Fix.** Such a line is an error.
- **Cost.** A served list of paths must be downloaded, or piped to `--manifest -`.
- **Tests.** `ListingsTest.refusesEmptyManifestAndLocalFileOfRemoteOne`.
