# K950: a server that refuses absent names hides a refused sidecar (open)

- **Found by** the fix of [K782](bug-K782-refused-sidecar-taken-for-absent.md), which recorded it as a limit.
- **How it shows.** `a.tif.aux.xml` states a scale, and gets 403 like every absent name. A new image is stored unscaled, with a warning and exit status 0.
- **Cause.** The client cannot observe the sidecar. A signed URL and a bucket without listing answer every other name alike, and a GeoTIFF does not record that it has one.
- **Why it is open.** The test serves one image twice, with and without a refused sidecar, and asserts that the requests and replies are the same. The right sums differ,
  so a client can only be wrong on the first, or refuse both. The second is every self-contained GeoTIFF behind a signed URL.

| Option | Verdict |
|---|---|
| Refuse both, with a flag that states that there is no sidecar | The only one that closes it. Every working ingest of signed URLs would fail until it has the flag |
| Refuse only an image that declares no scale or nodata | A guess: a sidecar overrides those too, and any image can have a mask. It fails elevation models and true-colour images |
| Request the sidecar without the signature | Helps only where the bucket is public, and so needs no signature |
| Refuse if a manifest lists the sidecar | Such a line already fails the command, as a file of no supported format |

- **Test.** `test_hidden_sidecar_is_applied_or_refused` is expected to fail.
