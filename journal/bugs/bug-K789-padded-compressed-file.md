# K789: zeros after a gzip or bzip2 stream refused the file

- **Found by** an independent tester (a model), on 0.6.0.
- **How it showed.** A file that tar had padded to 10,240 bytes was "truncated, corrupt or not in the format of its suffix".
- **Cause.** The library's concatenation takes any trailing byte for a header.
- **Fix.** `MemberSequence` opens one member at a time, and skips zeros between them.
- **Cost.** None.
- **Tests.** `PackagingTest`.
