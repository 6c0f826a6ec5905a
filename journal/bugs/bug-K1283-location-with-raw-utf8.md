# K1283: a redirect with unescaped UTF-8 gave 404

- **Found by** a tester (a model), on a build after 0.6.0.
- **How it showed.** A `Location` with the UTF-8 bytes of `é` led to a request for `%C3%83%C2%A9`.
- **Cause.** The HTTP client decodes a header as Latin-1, and each such character was then percent-encoded as UTF-8.
- **Fix.** The bytes of a `Location` are percent-encoded as they are, so the server gets back what it sent.
- **Rejected.** The first fix decoded valid UTF-8 and fell back to Latin-1. That guess changed the bytes of a Latin-1 path.
- **Test.** `test_follows_location_with_unescaped_characters`.
