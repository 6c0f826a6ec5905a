# K330: `create-credentials` replaced an authority whose key was offline

- **Found by.** A developer (a model), who reproduced a lead.
- **How it showed.** After `ca.key` and `secret` were moved away, a run for a second host exited 0, and gave it another `ca.crt` and `secret` than the first host.
- **Cause.** Each shared file was created whenever it was absent, and a new key overwrote `ca.crt`.
- **Fix.** If `ca.crt` or a host's certificate exists, the script exits 2 before any write unless `ca.key`, `ca.crt`, `secret` and `token` are all present.
- **Failed attempts.** None.
- **Cost.** Deleting `secret` or `token` no longer renews it; overwrite the file instead.
- **Test.** `test_missing_credential_is_not_recreated`.

## Retest

An independent tester (a model): On cd603f6c, each of the four files, missing or empty, gave status 2. A `ca.key` that does not match `ca.crt` is noticed only after `host.key` is overwritten ([K443](bug-K443-failed-renewal-destroys-key.md)).
