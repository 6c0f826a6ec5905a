# K888: a redirect to a presigned URL got a password too

- **Found by** an independent tester (a model), on a build after 0.6.0.
- **How it showed.** Status 400 from a mock of S3 on the host of a netrc entry.
- **Cause.** Basic authentication was sent without a challenge to every URL of the host.
- **Fix.** A signed URL gets the password only after a challenge.
- **Cost.** None.
- **Tests.** `LoginsTest.sendsNoPasswordToSignedUrlWithoutChallenge`.
