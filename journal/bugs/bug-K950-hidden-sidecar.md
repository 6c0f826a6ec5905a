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

## Why no fix exists

A client's outcome is a function of the replies that it gets. Let one server have no sidecar, and another refuse one, and let both answer 403 to every name but the image's, with any method,
query or listing. Every request then has the same reply from both, so further probes cannot help. The only outcome that is not wrong on the second is a refusal, which refuses the first too.
A presigned URL is the first server, since its signature is checked before the name. A second attempt considered these too:

| Option | Verdict |
|---|---|
| Compare the error bodies of the sidecar and of an impossible name | They differ only on a server that reveals existence; the case is one that does not |
| Refuse if another tile of the dataset was read with a sidecar | A guess, since most sidecars hold only statistics. It does not help the first file, or a dataset whose files all come from that server |

Where a reply does differ, or the tile itself was read with a sidecar before, the image is refused. [K1102](bug-K1102-redirect-with-query-loses-sidecar.md) was such a case, and is fixed.
