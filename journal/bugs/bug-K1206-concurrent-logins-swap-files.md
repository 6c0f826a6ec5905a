# K1206: concurrent logins gave a URL another URL's file

- **Found by** a tester (a model), on a build after 0.6.0.
- **How it showed.** A mock kept a login's return address in a cookie. Of 12 URLs, several got one file under their own ids and times, and `--replace` overwrote correct tiles.
- **Cause.** `HttpStore` repeated a concurrent login alone only if it was refused.
- **Fix.** It also repeats a request that overlapped another, with cookies in use, unless the URL itself gave the reply or redirected to a signed address, or to one of its name without a new cookie.
- **Rejected.** Repeating only after a new cookie misses a return address in an existing session.
- **Cost.** Where every download takes other redirects and cookies exist, its headers are requested twice, the second time one file after another. Bodies are still read in parallel.
- **Test.** `LoginsTest.concurrentLoginsEndAtTheirOwnFiles`.
