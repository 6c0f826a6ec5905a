# K777: an S3 listing with an empty continuation token never ended

- **Found by** an independent tester (a model), on 0.6.0.
- **How it showed.** The prefix was listed 256 times in 40 s.
- **Cause.** The loop tested the token for null, and never read `IsTruncated`.
- **Fix.** `IsTruncated` decides, and the token only if that is absent. The SDK's paginator does not fit: it looks only at the token, so it would keep K776.
- **Cost.** None.
- **Tests.** `RemoteFilesTest.endsListingAtPageThatIsNotTruncated`.
