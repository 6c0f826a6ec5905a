# K1104: a sparse member with a long path in a GNU tar was refused

- **Found by** a tester (a model), as a part of [K797](bug-K797-gnu-tar-called-corrupt.md).
- **How it showed.** An archive of `tar --sparse --format=gnu` was refused if such a member had over four extents.
- **Cause.** After a long name, Commons Compress reads the extension records of the sparse map twice.
- **Fix.** `GnuTarInputStream` answers the second read with an empty map. A record of only zeros failed, since it ends the archive.
- **Cost.** It depends on the library's order of reads, which the test pins.
- **Tests.** `test_reads_variants_of_gnu_tar`.
