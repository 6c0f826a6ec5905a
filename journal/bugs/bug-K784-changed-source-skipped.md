# K784: `--skip-unchanged` skipped another query, and an object without an ETag

- **Found by** an independent tester (a model), on 0.6.0.
- **How it showed.** `january.tif?day=2` was skipped after `?day=1`. So was an overwritten S3 object of equal size with an empty ETag.
- **Cause.** The fingerprint had the location as it is printed, and a missing ETag became a constant.
- **Fix.** The fingerprint has the query without known signature parameters, and the redirect's name. `Responses.formatRevision` uses the modification time without an ETag, and gives no revision without either.
- **Cost.** A URL whose token is of no known form is read again when that token changes.
- **Tests.** `RemoteFilesTest`, `test_reads_url_again_unless_only_its_signature_changes`.
