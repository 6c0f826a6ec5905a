# K788: standard replies of HTTP and S3 servers were mishandled

- **Found by** an independent tester (a model), on 0.6.0.
- **How it showed.** `Retry-After` as a date or from S3 was ignored. A cut listing was an internal error, a body with `Content-Encoding: gzip` was refused, and so was `[` in a path. Unquoted ETags or 403 for absent names prevented every skip, and 404 for HEAD failed every rerun.
- **Cause.** Only the commonest form of each element was handled.
- **Fix.** `Retries` and `Responses` interpret these for both protocols. A refused HEAD leaves the revision unknown. A local item's link is percent-decoded if no file has its literal name.
- **Cost.** None.
- **Tests.** `RemoteFilesTest`, `ListingsTest.decodesLinkOfLocalItem`, `test_server_that_hides_absent_files`.
