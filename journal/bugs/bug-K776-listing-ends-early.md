# K776: a listing that was not read to its end counted as complete

- **Found by** an independent tester (a model), on 0.6.0.
- **How it showed.** One or none of three granules was ingested, with exit status 0: STAC paging by headers, an S3 page with `IsTruncated` and no token, an API's root, and a manifest with CR line ends.
- **Cause.** Finding no way to continue was taken for the end.
- **Fix.** A link's `headers` are sent and merged. A `next` link that repeats a request or leads only to HTML, a truncated page without a new token and a catalog without items are errors. CR ends a line.
- **Cost.** An empty manifest was an error too, until [K889](bug-K889-empty-manifest-refused.md). An empty search only warns: the server has answered, and a daily search is often empty.
- **Tests.** `ListingsTest`, `RemoteFilesTest.refusesTruncatedListingWithoutNewToken`.
