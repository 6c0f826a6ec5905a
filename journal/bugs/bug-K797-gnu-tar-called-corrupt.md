# K797: two kinds of GNU tar archive were called corrupt

- **Found by** an independent tester (a model), on 1ea86df8.
- **How it showed.** An archive of `--listed-incremental` was refused, and so was one of `--sparse` with a long path.
- **Cause.** A directory of an incremental archive has content. After a long name, Commons Compress fails on a sparse map of over four extents.
- **Fix.** That content is skipped. The sparse member was only refused with its cause, until [K1104](bug-K1104-sparse-gnu-member.md).
- **Cost.** None.
- **Tests.** `test_reads_variants_of_gnu_tar`.
