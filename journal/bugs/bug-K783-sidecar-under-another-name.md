# K783: an existing sidecar was looked up under another name

- **Found by** an independent tester (a model), on 0.6.0.
- **How it showed.** The scale was lost after `gzip -r`, for `sea+a.tif`, behind a redirect or a symbolic link, and for a remote GeoTIFF without the suffix `.tif`.
- **Cause.** Only uncompressed names were tried, the URL was decoded and encoded again, and the format was taken from the name.
- **Fix.** `Sidecars.Kind` has all names. The suffix is appended to the URL as it is spelled, and the lookup follows the content, redirects and links. An archive's symbolic links stay such, also in chains.
- **Cost.** A local GeoTIFF has 36 possible sidecars, where it had 12; other formats now have no lookup. In an archive, a file now keeps its own name in preference to a link's.
- **Tests.** `tests/sources/test_sidecars.py`.
