# K786: a password with a slash was printed

- **Found by** an independent tester (a model), on 0.6.0.
- **How it showed.** The `tile_id` of the error for `http://ada:first/second@HOST/a.nc` was the whole URL.
- **Cause.** `Urls.removeCredentials` ended the user information at the first slash.
- **Fix.** Without a valid host and port, everything up to the last `@` is removed.
- **Cost.** None. `http://ada:123/x@HOST/` is a valid URL of the host `ada`, and is still taken as one.
- **Tests.** `CredentialsTest.removesCredentialsOfUrlsOnly`.
