# K794: S3 requests bypassed `https.proxyHost`

- **Found by** an independent tester (a model), on 1ea86df8.
- **How it showed.** Four requests went to the server directly. Also, a proxy on the origin's host got the origin's password for its 407.
- **Cause.** The SDK reads only the settings for plain HTTP by default, and a challenge was matched by host name alone.
- **Fix.** With that property, S3 uses Java's proxy selector, as HTTP does. A challenge must also have the origin's port.
- **Cost.** None.
- **Tests.** `LoginsTest.readsS3ThroughTheProxyOfJava`, `doesNotAnswerChallengeOfProxyWithPasswordOfOrigin`.
